// The command line's channel to one shard on a source node. Several requests may be open on it.
#pragma once

#include <map>

#include "env/env.h"
#include "restore/protocol.h"

namespace tidemark::restore {

class SourceLine {
 public:
  SourceLine(env::Env env, std::string shard, std::string node);

  const std::string& shard() const { return shard_; }
  const std::string& node() const { return node_; }
  // A refusal and a closed channel are errors that name the shard and the node. A closed channel
  // stays closed, since the node's session ended with it. `done` may not destroy the line.
  void ask(proto::Request request, Bytes body, Callback<Result<proto::Reply>> done);

 private:
  void answer(std::uint64_t id, Result<proto::Reply> reply);
  void fail_all();

  std::string shard_;
  std::string node_;
  std::uint64_t last_id_ = 0;
  std::map<std::uint64_t, Callback<Result<proto::Reply>>> open_;
  Error closed_because_;
  std::unique_ptr<env::Timer> failure_timer_;
  std::unique_ptr<env::Channel> channel_;
};

}  // namespace tidemark::restore
