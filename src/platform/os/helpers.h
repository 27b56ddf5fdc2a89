// Runs brief jobs. Waking a thread costs more than such a job, so the loop runs them itself while
// they take little of its time. Beyond that it wakes helpers, which then stay awake between jobs,
// as the loop does while jobs are out: a hand-over then wakes nobody. See
// journal/decisions/reads.md.
//
// Invariant: a job never waits long for a helper. One that none has taken, the loop runs.
#pragma once

#include "env/poller.h"
#include "os/descriptor.h"
#include "os/worker.h"

namespace tidemark::os {

// Loop thread only. Outlives its workers.
class Helpers {
 public:
  Helpers(env::Poller& loop, const env::Clock& clock, std::size_t most = cores_to_spare());
  ~Helpers();

  std::unique_ptr<env::Worker> worker();
  int descriptor() const { return always_ready_.get(); }  // It watches this to get a turn.

 private:
  class Worker;
  using Jobs = std::shared_ptr<JobQueue>;
  struct Offer {
    Jobs jobs;
    Nanos made_at{};
  };

  static constexpr Nanos kNone = Nanos::max();

  static std::size_t cores_to_spare();

  void tend_soon();
  void tend();
  bool wake_one();
  void charge(Nanos began, Nanos ended);
  // These run on any thread.
  void offer(Jobs jobs);
  bool run_oldest();
  void help();
  void run_until_idle();

  env::Poller& loop_;
  const env::Clock& clock_;
  const std::size_t most_;
  Descriptor always_ready_;
  std::unique_ptr<env::Watch> next_turn_;  // Of that. Unlike a task, it lets events in first.
  bool is_posted_ = false;
  Nanos offered_at_{};
  Nanos in_debt_until_ = Nanos::min();  // When the loop's own share of jobs is made up for.
  std::vector<std::thread> threads_;

  std::atomic<std::size_t> out_ = 0;  // Offered or running.

  std::mutex mutex_;  // Held to change this group.
  std::deque<Offer> offers_;
  std::atomic<Nanos> oldest_ = kNone;  // When the first of those was made.
  std::atomic<std::size_t> awake_ = 0;
  bool is_one_called_ = false;  // And not awake yet.
  bool is_stopping_ = false;
  std::condition_variable called_;

  Lifetime lifetime_;
};

}  // namespace tidemark::os
