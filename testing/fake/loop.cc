#include "fake/loop.h"

#include <algorithm>
#include <deque>
#include <numeric>
#include <utility>

#include "env/side_by_side.h"

namespace tidemark::fake {
namespace {

// While it lives, tasks that may run side by side run in a random order, unless a test has a
// team of its own.
class Shuffler final : public env::Team {
 public:
  explicit Shuffler(Random& random) : random_(random), before_(set_for_this_thread(this)) {
    if (before_ != nullptr) set_for_this_thread(before_);
  }
  ~Shuffler() override { set_for_this_thread(before_); }

  void run(std::size_t count, std::size_t /*most_at_once*/,
           const std::function<void(std::size_t)>& task) override {
    std::vector<std::size_t> left(count);
    std::iota(left.begin(), left.end(), 0);
    for (; !left.empty(); left.pop_back()) {
      std::swap(left[random_.below(left.size())], left.back());
      task(left.back());
    }
  }

 private:
  Random& random_;
  Team* before_;
};

}  // namespace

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
  Worker(Loop& loop, env::Priority priority) : loop_(loop), priority_(priority) {}
  ~Worker() override {
    for (const Scheduler::EventId event : events_) loop_.scheduler_.cancel(event);
    loop_.scheduler_.cancel(wait_);
  }

  void run(Callback<> work, Callback<> done) override {
    Scheduler& scheduler = loop_.scheduler_;
    while (!events_.empty() && !scheduler.is_pending(events_.front())) events_.pop_front();
    last_job_ = std::max(last_job_, scheduler.now());
    const Delay& delay = priority_ <= env::Priority::kUrgent ? loop_.timing_.urgent_job
                                                             : loop_.timing_.background_job;
    if (const auto& [least, most] = delay; least < kLeastHang) {
      last_job_ += draw(delay);
    } else {
      schedule(last_job_, [this, &length = most] { wait_out(length, loop_.scheduler_.now()); });
    }
    schedule(last_job_, [this, work = std::move(work)]() mutable {
      if (priority_ == env::Priority::kBrief) return work();  // It may do what the loop may.
      const DiskCounters before = loop_.disk_.counters();
      const Shuffler team(loop_.scheduler_.random());
      loop_.is_in_job_ = true;
      work();
      loop_.is_in_job_ = false;
      const Nanos for_volumes = loop_.clock_.end_job();
      if (for_volumes > Nanos{} ||
          (loop_.timing_.disk > Nanos{} && loop_.disk_.counters() != before)) {
        wait_out(loop_.timing_.disk, loop_.scheduler_.now() + for_volumes);
      }
    });
    if (!done) return;
    last_done_ = std::max(last_done_, last_job_ + draw(loop_.timing_.done));
    schedule(last_done_, std::move(done));
  }

 private:
  // Such a delay is a fault, so lifting it also frees the jobs that are queued.
  static constexpr Nanos kLeastHang = 15s;

  void schedule(Nanos time, Callback<> step) {
    events_.push_back(loop_.at(time, [this, step = std::move(step)]() mutable {
      if (!loop_.scheduler_.is_pending(wait_)) return step();
      held_.push_back(std::move(step));
    }));
  }

  // `length` is a setting, which may change meanwhile. `since` may be yet to come.
  void wait_out(const Nanos& length, Nanos since) {
    Scheduler& scheduler = loop_.scheduler_;
    scheduler.cancel(wait_);
    const Nanos left = std::min<Nanos>(length, 24h * 365) - (scheduler.now() - since);
    if (left <= Nanos{}) return release_one();
    wait_ = loop_.at(scheduler.now() + std::min<Nanos>(left, 20ms),
                     [this, &length, since] { wait_out(length, since); });
  }

  // The step comes last, since it may destroy the worker or begin another wait.
  void release_one() {
    if (held_.empty()) return;
    Callback<> step = std::move(held_.front());
    held_.pop_front();
    wait_ = loop_.at(loop_.scheduler_.now(), [this] { release_one(); });
    step();
  }

  Nanos draw(Delay usual) {
    Random& random = loop_.scheduler_.random();
    const Nanos delay = random.draw(usual);
    if (priority_ <= env::Priority::kUrgent && loop_.timing_.spares_urgent_jobs) return delay;
    const bool slow = random.chance(loop_.timing_.slow_job_chance);
    return slow ? delay + random.draw(loop_.timing_.slow_job) : delay;
  }

  Loop& loop_;
  env::Priority priority_;
  Nanos last_job_{};
  Nanos last_done_{};
  std::deque<Scheduler::EventId> events_;
  Scheduler::EventId wait_;  // While it is pending, steps that come due are held.
  std::deque<Callback<>> held_;
};

std::unique_ptr<env::Timer> Loop::timer(Callback<> on_fire) {
  return std::make_unique<Timer>(*this, std::move(on_fire));
}

std::unique_ptr<env::Worker> Loop::worker(std::string_view /*name*/, env::Priority priority) {
  return std::make_unique<Worker>(*this, priority);
}

}  // namespace tidemark::fake
