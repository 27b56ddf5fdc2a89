// The folder of a shard that has left this node, opened with no role, so that the members can take
// from its snapshots and points. Loop thread only. Destroy it before the config changes.
#pragma once

#include "node/shard_disk.h"

namespace tidemark::node {

class OldCopy {
 public:
  // These two block. Whether it has snapshots or points, or knows of any that have ended.
  static Result<bool> has_a_past(env::Disk& disk, const std::string& folder);
  // Fails if opening it would make or set aside a file.
  static Status check_files(env::Disk& disk, const config::Node& self, const config::Shard& shard);

  // The references outlive it.
  OldCopy(env::Env env, const config::Config& config, const config::Node& self,
          const config::Shard& shard);

  // As HistoryService::offer_past(), one call at a time. After an error it is of no more use.
  // `done` may destroy it.
  void offer_past(const std::vector<std::string>& members, Callback<Result<std::string>> done);

 private:
  env::Env env_;
  history::HistoryServices no_neighbours_;  // No other shard gives way to it.
  Status health_;
  ShardDisk disk_;
  Lifetime lifetime_;
};

}  // namespace tidemark::node
