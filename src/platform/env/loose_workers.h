// A loop whose workers are destroyed without waiting for their running job, which on a sick disk
// may take for ever. That job goes on, so it must own what it uses, or borrow it through a Loan.
#pragma once

#include <deque>
#include <list>

#include "env/env.h"

namespace tidemark::env {

// Outlives the workers that it makes. Destroying it waits for the jobs that they left.
class LooseWorkers final : public Loop {
 public:
  explicit LooseWorkers(Loop& loop) : loop_(loop) {}

  void post(Callback<> task) override { loop_.post(std::move(task)); }
  std::unique_ptr<Timer> timer(Callback<> on_fire) override {
    return loop_.timer(std::move(on_fire));
  }
  std::unique_ptr<Worker> worker(std::string_view name, Priority priority) override;
  std::uint64_t random() override { return loop_.random(); }

  Env within(Env env) { return {env.clock, *this, env.disk, env.network, env.etcd, env.log}; }
  // Calls `then` once no job of a destroyed worker is running, which may be at once. In order.
  void after_stragglers(Callback<> then);

 private:
  class Member;

  void outwait(std::unique_ptr<Worker> worker);

  Loop& loop_;
  std::deque<Callback<>> waiting_;
  std::list<std::unique_ptr<Worker>> stragglers_;
};

}  // namespace tidemark::env
