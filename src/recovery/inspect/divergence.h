// Reads from a deposed site every range in which its last image differs from the promoted site's
// volumes: all that a rejoin would overwrite. The shards are compared side by side, by checksums.
// Destroying this object interrupts it.
#pragma once

#include <functional>

#include "inspect/shard_check.h"

namespace tidemark::inspect {

class Divergence {
 public:
  // The deposed node has applied its journal, and the promoted one serves.
  struct Pair {
    std::string shard;
    std::string deposed;
    std::string promoted;
  };

  // A failure ends only its shard. `done` gets the first.
  struct Events {
    std::function<Status(const std::string& shard, const Finding&)> save;
    std::function<Status(const std::string& shard)> finish;
    Callback<Status> done;
  };

  Divergence(env::Env env, const config::Config& config, const std::vector<Pair>& pairs,
             Events events);
  double share() const;  // That has been compared.

 private:
  struct Job {
    Job(env::Env env, const Pair& pair)
        : deposed(env, pair.shard, pair.deposed), promoted(env, pair.shard, pair.promoted) {}
    history::Line deposed;
    history::Line promoted;
    std::optional<ShardCheck> check;
    Status saved;
  };

  void start(Job& job);
  void end(Job& job, Status outcome);

  Events events_;
  std::deque<Job> jobs_;
  double total_bytes_ = 0;
  std::size_t running_;
  Status outcome_;
};

}  // namespace tidemark::inspect
