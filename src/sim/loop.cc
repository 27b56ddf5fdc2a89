#include "sim/loop.h"

#include <algorithm>
#include <deque>
#include <utility>

namespace tidemark::sim {

class Loop::Timer final : public env::Timer {
 public:
  Timer(Loop& loop, Callback<> on_fire)
      : loop_(loop), on_fire_(std::make_shared<Callback<>>(std::move(on_fire))) {}
  ~Timer() override { cancel(); }

  void set(Nanos delay) override {
    cancel();
    Scheduler& scheduler = loop_.scheduler_;
    const Nanos lateness = scheduler.random().draw(loop_.timing_.timer_lateness);
    // The event shares the callback, which may destroy this timer.
    event_ = loop_.at(scheduler.now() + std::max(delay, Nanos{}) + lateness,
                      [on_fire = on_fire_] { (*on_fire)(); });
  }
  void cancel() override { loop_.scheduler_.cancel(event_); }
  bool is_set() const override { return loop_.scheduler_.is_pending(event_); }

 private:
  Loop& loop_;
  std::shared_ptr<Callback<>> on_fire_;
  Scheduler::EventId event_;
};

class Loop::Worker final : public env::Worker {
 public:
  Worker(Loop& loop, const Delay& job_delay) : loop_(loop), job_delay_(job_delay) {}
  ~Worker() override {
    for (const Scheduler::EventId event : events_) loop_.scheduler_.cancel(event);
  }

  void run(Callback<> work, Callback<> done) override {
    Scheduler& scheduler = loop_.scheduler_;
    while (!events_.empty() && !scheduler.is_pending(events_.front())) events_.pop_front();
    last_job_ = std::max(last_job_, scheduler.now()) + draw(job_delay_);
    events_.push_back(loop_.at(last_job_, std::move(work)));
    if (!done) return;
    last_done_ = std::max(last_done_, last_job_ + draw(loop_.timing_.done));
    events_.push_back(loop_.at(last_done_, std::move(done)));
  }

 private:
  Nanos draw(Delay usual) {
    Random& random = loop_.scheduler_.random();
    const Nanos delay = random.draw(usual);
    const bool slow = random.chance(loop_.timing_.slow_job_chance);
    return slow ? delay + random.draw(loop_.timing_.slow_job) : delay;
  }

  Loop& loop_;
  const Delay& job_delay_;
  Nanos last_job_{};
  Nanos last_done_{};
  std::deque<Scheduler::EventId> events_;
};

std::unique_ptr<env::Timer> Loop::timer(Callback<> on_fire) {
  return std::make_unique<Timer>(*this, std::move(on_fire));
}

std::unique_ptr<env::Worker> Loop::worker(std::string_view /*name*/, env::Priority priority) {
  return std::make_unique<Worker>(
      *this, priority == env::Priority::kUrgent ? timing_.urgent_job : timing_.background_job);
}

}  // namespace tidemark::sim
