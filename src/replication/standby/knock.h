// Asks whether a shard's other copy runs at all. Its loop answers, so a stalled disk is no silence.
// Destroying it cancels it.
#pragma once

#include "env/env.h"

namespace tidemark::standby {

class Knock {
 public:
  // `done` gets whether the node is silent, and may destroy this.
  Knock(env::Env env, const std::string& node, const std::string& shard, Callback<bool> done);

 private:
  void on_timeout();
  void finish(bool is_silent);

  env::Env env_;
  Callback<bool> done_;
  Nanos due_{};
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Channel> channel_;
};

}  // namespace tidemark::standby
