// Has nodes stop their databases and unmap them, before a command takes the volumes away. They
// stay so until this is destroyed or its process ends, so an interrupted run starts them again.
#pragma once

#include <map>
#include <set>

#include "devices/protocol.h"

namespace tidemark::devices {

class Release {
 public:
  // With no `databases`: all, and those of a drill.
  explicit Release(env::Env env, std::set<std::string> databases = {});

  // Waits until these nodes have no device, and fails if one is in use. It may be called again, and
  // then also fails if a node's release has ended meanwhile.
  void await(const std::set<std::string>& nodes, Callback<Status> done);

 private:
  void ask();
  void judge();

  env::Env env_;
  std::set<std::string> databases_;
  Nanos began_{};
  Callback<Status> done_;
  std::map<std::string, Caller> callers_;         // By node.
  std::map<std::string, proto::Report> reports_;  // The latest of each.
  std::map<std::string, Nanos> had_mapper_at_;
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::devices
