// The names and versions of the services in access.proto.
#pragma once

#include <cstdint>

namespace tidemark::access {

inline constexpr const char* kService = "access";
inline constexpr const char* kEtcdService = "etcd";
inline constexpr std::uint32_t kVersion = 1;

}  // namespace tidemark::access
