// A loop whose workers can all be stopped without waiting for them. Destroying a worker waits for
// its running job, which on a sick disk may be for ever.
#pragma once

#include <atomic>
#include <set>

#include "env/loop.h"

namespace tidemark::env {

// Outlives the workers that it makes.
class WorkerGroup final : public Loop {
 public:
  explicit WorkerGroup(Loop& loop) : loop_(loop) {}

  void post(Callback<> task) override { loop_.post(std::move(task)); }
  std::unique_ptr<Timer> timer(Callback<> on_fire) override {
    return loop_.timer(std::move(on_fire));
  }
  std::unique_ptr<Worker> worker(std::string_view name, Priority priority) override;
  std::uint64_t random() override { return loop_.random(); }

  // From now on no job begins, and no job's `done` is called. `done` runs in a later turn, once
  // no job is running: the workers can then be destroyed at once. Call it only once.
  void halt(Callback<> done);

 private:
  class Member;

  void note_idle(Member* member);

  Loop& loop_;
  std::set<Member*> busy_;
  std::vector<Member*> members_;
  std::atomic<bool> is_halted_ = false;
  Callback<> on_idle_;
  Lifetime lifetime_;
};

}  // namespace tidemark::env
