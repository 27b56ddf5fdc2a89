// What a node, `tidemark map` and `tidemark switchover` share.
#pragma once

#include "devices/devices.pb.h"
#include "wire/caller.h"

namespace tidemark::devices {

inline constexpr const char* kService = "map";
inline constexpr std::uint32_t kVersion = 1;
inline constexpr std::string_view kDrillFolder = "drill/";  // Begins the name of a drill's device.

class Caller : public wire::Caller<proto::Request, proto::Report> {
 public:
  Caller(env::Env env, const std::string& node)
      : wire::Caller<proto::Request, proto::Report>(env, {kService, node, kService, kVersion}) {}
};

}  // namespace tidemark::devices
