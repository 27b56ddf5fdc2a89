// The real loop, on epoll. It is built to wake as few threads as it can: a host takes one write at
// a time, so each write pays in full for every wake-up on its way.
//
// Two threads take turns at being *the loop*, and only one runs its callbacks at any time. With
// nothing else to do, that thread runs an urgent worker's job itself, if the last ones were quick.
// The other, the *spare*, wakes only if an event comes meanwhile, and is the loop from then on. So
// a quick sync costs no hand-over, and one that turns out slow still holds up nothing.
//
// Other urgent jobs go to an urgent thread. If the loop is asleep when one ends, it is left so, and
// that thread runs the callbacks which follow. So a slow sync costs no hand-over on its way back.
//
// In a crowd (os/crowd.h) it looks for events and fires timers once a round. In between it wakes
// only for what is *awaited*, which finishes the requests of that round.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "env/poller.h"
#include "os/crowd.h"
#include "os/descriptor.h"
#include "os/helpers.h"
#include "os/urgent_threads.h"
#include "os/worker.h"

namespace tidemark::os {

// post() and stop() may be called from any thread. A timer never fires early by the given clock.
class EventLoop : public env::Poller {
 public:
  explicit EventLoop(const env::Clock& clock);
  ~EventLoop() override { drop_tasks(); }

  void post(Callback<> task) override;
  std::unique_ptr<env::Timer> timer(Callback<> on_fire) override;
  std::unique_ptr<env::Worker> worker(std::string_view name, env::Priority priority) override;
  std::unique_ptr<env::Watch> watch(int descriptor) override;
  std::uint64_t random() override;

  // Until stop(), and until a job that either thread is running has ended.
  void run();
  void stop();

  void join_crowd(Gauge gauge) { rounds_.emplace(std::move(gauge)); }  // Before it runs.
  // Work is then cheaper on the loop than handed over.
  bool is_in_rounds() const { return is_in_rounds_; }
  void set_awaited(int descriptor, bool is_awaited);  // Its input, while it has a watch.

 protected:
  void drop_tasks();

 private:
  class Timer;
  class Watch;
  class Worker;
  using Jobs = std::shared_ptr<JobQueue>;
  using Timers = std::multimap<Nanos, Timer*>;

  void take_part(bool is_loop);
  bool wait_as_spare();
  Jobs be_the_loop();
  bool run_jobs(Jobs jobs);
  void run_jobs_apart(Jobs jobs);
  Jobs take_turn_for_sleeper();
  void hand_over(Jobs jobs);
  void poll();
  bool rest();
  void begin_round();
  void fire_timers();
  void run_tasks();
  void take_posted();
  Jobs take_offer();
  void arm_alarm();
  void let_events_wake_spare(bool wakes);

  const env::Clock& clock_;
  Descriptor events_;  // An epoll set: the next three, and what is watched.
  Descriptor alarm_;
  Descriptor bell_;  // Something was posted.
  Descriptor end_;
  Descriptor round_alarm_;
  Descriptor spare_events_;  // An epoll set of `end_` and `events_`.

  std::mutex baton_;  // Held to run callbacks. Guards this group.
  bool is_running_ = false;
  std::vector<Callback<>> tasks_;
  std::vector<Callback<>> round_;  // The tasks that are being run.
  Timers timers_;
  std::optional<Nanos> alarm_at_;
  std::vector<Watch*> watches_;  // By descriptor.
  std::vector<Jobs> offers_;     // Urgent queues that the loop is in charge of.
  std::thread second_thread_;
  std::optional<Rounds> rounds_;  // None if it has no crowd.
  std::optional<Nanos> round_ends_;
  bool is_round_alarm_set_ = false;
  std::vector<int> awaited_;

  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> has_spare_ = false;
  std::atomic<bool> is_vacant_ = false;  // Whoever clears it is the loop.
  std::atomic<bool> is_in_rounds_ = false;
  std::atomic<bool> is_patrolled_ = false;  // The spare looks for a vacancy by the clock.
  std::atomic<bool> is_spare_armed_ = false;

  std::mutex posted_mutex_;
  std::vector<Callback<>> posted_;  // From other threads.

  Helpers helpers_{*this, clock_};
  UrgentThreads urgent_threads_{[this](Jobs jobs) { run_jobs_apart(std::move(jobs)); }};
};

}  // namespace tidemark::os
