// A sender's worker, which runs in the background until that makes the shard lose ground. It then
// takes the priority and the cores of the requests, until the background has long been prompt
// again.
#pragma once

#include "env/env.h"
#include "env/hurried_worker.h"

namespace tidemark::ship {

class Haste {
 public:
  explicit Haste(env::Env env);

  env::Worker& worker() { return worker_; }
  void hurry();
  bool is_on() const { return sampler_ != nullptr; }

 private:
  void sample();

  env::Env env_;
  env::HurriedWorker worker_;
  Nanos needed_at_{};
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Worker> sampler_;  // Its empty jobs show how long the background waits.
};

}  // namespace tidemark::ship
