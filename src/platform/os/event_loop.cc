#include "os/event_loop.h"

#include <openssl/rand.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/check.h"
#include "os/cores.h"

namespace tidemark::os {
namespace {

constexpr Nanos kLongestDelay = std::chrono::years(100);  // Keeps deadlines from overflowing.
constexpr Nanos kTaskStretch = 50us;  // Tasks that keep posting tasks let events in this often.
// In rounds events pile up, so they would wake the spare for nearly every job.
constexpr int kPatrolMilliseconds = 20;
constexpr std::size_t kMostAwaited = 64;  // The others wait for the next round.

thread_local const EventLoop* running_callbacks_of = nullptr;

// Holds a loop's baton, which it is given locked.
class Turn {
 public:
  Turn(const EventLoop* loop, std::mutex& baton) : baton_(baton, std::adopt_lock), loop_(loop) {}
  Turn(const Turn&) = delete;
  ~Turn() { running_callbacks_of = before_; }

 private:
  std::lock_guard<std::mutex> baton_;
  const EventLoop* loop_;
  const EventLoop* before_ = std::exchange(running_callbacks_of, loop_);
};

void control(const Descriptor& set, int change, int descriptor, std::uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = descriptor}};
  CHECK(epoll_ctl(set.get(), change, descriptor, &event) == 0);
}

void ring(const Descriptor& bell) { CHECK(eventfd_write(bell.get(), 1) == 0); }

void set_alarm(const Descriptor& alarm, Nanos delay) {
  delay = std::max(delay, 1ns);
  const itimerspec when{.it_value = {delay / 1s, (delay % 1s).count()}};
  CHECK(timerfd_settime(alarm.get(), 0, &when, nullptr) == 0);
}

}  // namespace

class EventLoop::Timer final : public env::Timer {
 public:
  Timer(EventLoop& loop, Callback<> on_fire)
      : loop_(loop), on_fire_(std::make_shared<Callback<>>(std::move(on_fire))) {}
  ~Timer() override { cancel(); }

  void set(Nanos delay) override {
    cancel();
    const Nanos at = loop_.clock_.steady() + std::clamp(delay, 0ns, kLongestDelay);
    if (entry_) entry_.key() = at;
    place_ = entry_ ? loop_.timers_.insert(std::move(entry_)) : loop_.timers_.emplace(at, this);
  }
  void cancel() override {
    if (place_) entry_ = loop_.timers_.extract(*std::exchange(place_, std::nullopt));
  }
  bool is_set() const override { return place_.has_value(); }

  void fire() {
    cancel();
    const auto on_fire = on_fire_;  // It may destroy this timer.
    (*on_fire)();
  }

 private:
  EventLoop& loop_;
  std::shared_ptr<Callback<>> on_fire_;
  std::optional<Timers::iterator> place_;
  Timers::node_type entry_;  // While it is not set, so that setting it allocates nothing.
};

// Level-triggered. An interest is given up only when its event finds nobody waiting.
class EventLoop::Watch final : public env::Watch {
 public:
  Watch(EventLoop& loop, int descriptor) : loop_(loop), descriptor_(descriptor) {
    loop.watches_.resize(std::max<std::size_t>(loop.watches_.size(), descriptor + 1));
    loop.watches_[descriptor] = this;
  }
  ~Watch() override {
    set_interest(0);
    loop_.watches_[descriptor_] = nullptr;
  }

  void when_readable(Callback<> ready) override {
    on_readable_ = std::move(ready);
    set_interest(interest_ | EPOLLIN);
  }
  void when_writable(Callback<> ready) override {
    on_writable_ = std::move(ready);
    set_interest(interest_ | EPOLLOUT);
  }

  bool waits_for_input() const { return on_readable_ != nullptr; }

  // The callback comes last, since it may destroy this.
  void on_ready(std::uint32_t kind) {
    Callback<> ready = std::exchange(kind == EPOLLIN ? on_readable_ : on_writable_, nullptr);
    if (!ready) return set_interest(interest_ & ~kind);
    ready();
  }

 private:
  void set_interest(std::uint32_t wanted) {
    const std::uint32_t before = std::exchange(interest_, wanted);
    if (before == wanted) return;
    // A hang-up is reported whatever the mask, so no interest means no entry.
    const int change = before == 0 ? EPOLL_CTL_ADD : wanted == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
    control(loop_.events_, change, descriptor_, wanted);
  }

  EventLoop& loop_;
  int descriptor_;
  std::uint32_t interest_ = 0;
  Callback<> on_readable_;
  Callback<> on_writable_;
};

class EventLoop::Worker final : public env::Worker {
 public:
  Worker(EventLoop& loop, std::string_view name, env::Priority priority)
      : loop_(loop),
        jobs_(std::make_shared<JobQueue>(loop, name, priority)),
        is_urgent_(priority == env::Priority::kUrgent) {}
  ~Worker() override { jobs_->close(); }

  void run(Callback<> work, Callback<> done) override {
    if (!jobs_->add(std::move(work), std::move(done))) return;
    if (!is_urgent_) return jobs_->leave_to_own_thread();
    const bool is_offered = jobs_->is_quick(loop_.is_in_rounds_) && running_callbacks_of == &loop_;
    is_offered ? loop_.offers_.push_back(jobs_) : loop_.hand_over(jobs_);
  }

 private:
  EventLoop& loop_;
  Jobs jobs_;
  bool is_urgent_;
};

EventLoop::EventLoop(const env::Clock& clock)
    : clock_(clock),
      events_(epoll_create1(EPOLL_CLOEXEC)),
      alarm_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)),
      bell_(eventfd(0, EFD_CLOEXEC)),
      end_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      round_alarm_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)),
      spare_events_(epoll_create1(EPOLL_CLOEXEC)) {
  control(events_, EPOLL_CTL_ADD, alarm_.get(), EPOLLIN | EPOLLET);
  control(events_, EPOLL_CTL_ADD, bell_.get(), EPOLLIN | EPOLLET);
  control(events_, EPOLL_CTL_ADD, end_.get(), EPOLLIN);
  control(spare_events_, EPOLL_CTL_ADD, end_.get(), EPOLLIN);
  control(spare_events_, EPOLL_CTL_ADD, events_.get(), 0);
  set_awaited(helpers_.descriptor(), true);
}

void EventLoop::set_awaited(int descriptor, bool is_awaited) {
  std::erase(awaited_, descriptor);
  if (is_awaited) awaited_.push_back(descriptor);
}

// A task may own timers and watches, and its destruction may post.
void EventLoop::drop_tasks() {
  for (take_posted(); !tasks_.empty(); take_posted()) std::exchange(tasks_, {});
}

void EventLoop::post(Callback<> task) {
  if (running_callbacks_of == this) return tasks_.push_back(std::move(task));
  std::unique_lock lock(posted_mutex_);
  posted_.push_back(std::move(task));
  const bool is_first = posted_.size() == 1;
  lock.unlock();
  if (is_first) ring(bell_);
}

std::unique_ptr<env::Timer> EventLoop::timer(Callback<> on_fire) {
  return std::make_unique<Timer>(*this, std::move(on_fire));
}

std::unique_ptr<env::Worker> EventLoop::worker(std::string_view name, env::Priority priority) {
  if (priority == env::Priority::kBrief) return helpers_.worker();
  return std::make_unique<Worker>(*this, name, priority);
}

std::unique_ptr<env::Watch> EventLoop::watch(int descriptor) {
  return std::make_unique<Watch>(*this, descriptor);
}

std::uint64_t EventLoop::random() {
  std::uint64_t value = 0;
  CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&value), sizeof value) == 1);
  return value;
}

void EventLoop::stop() {
  is_stopping_ = true;
  ring(end_);
}

void EventLoop::run() {
  take_posted();
  is_vacant_ = has_spare_ = false;
  std::unique_lock lock(baton_);
  is_running_ = true;
  lock.unlock();
  take_part(true);
  if (second_thread_.joinable()) second_thread_.join();
  lock.lock();
  is_running_ = false;
  for (Jobs& jobs : std::exchange(offers_, {})) hand_over(std::move(jobs));
  alarm_at_.reset();  // Its event may have been dropped.
  is_stopping_ = false;
}

void EventLoop::take_part(bool is_loop) {
  while (is_loop || wait_as_spare()) {
    Jobs jobs = be_the_loop();
    if (!jobs) return;
    is_loop = run_jobs(std::move(jobs));
  }
}

// False if the loop has stopped.
bool EventLoop::wait_as_spare() {
  has_spare_ = true;
  while (!is_stopping_) {
    // The loop may just have left, trusting in a patrol.
    const bool patrols = is_in_rounds_;
    if (is_patrolled_.exchange(patrols) && !patrols && is_vacant_.exchange(false)) return true;
    epoll_event event{};
    epoll_wait(spare_events_.get(), &event, 1, patrols ? kPatrolMilliseconds : -1);
    if (is_vacant_.exchange(false)) return true;
  }
  return false;
}

// Until there is a job to run, for which it leaves the loop vacant. Null once it has stopped.
EventLoop::Jobs EventLoop::be_the_loop() {
  baton_.lock();
  const Turn turn(this, baton_);
  for (run_tasks(); !is_stopping_; run_tasks()) {
    if (!offers_.empty() && !second_thread_.joinable()) {
      second_thread_ = std::thread([this] { take_part(false); });
    }
    Jobs jobs = take_offer();
    arm_alarm();
    if (jobs && tasks_.empty() && has_spare_.exchange(false)) {
      is_vacant_ = true;
      if (!is_patrolled_) let_events_wake_spare(true);
      return jobs;
    }
    if (jobs) hand_over(std::move(jobs));
    poll();
  }
  return nullptr;
}

// True if this thread is still the loop afterwards.
bool EventLoop::run_jobs(Jobs jobs) {
  while (jobs) {
    Callback<> report = jobs->run_one();
    if (!jobs->has_more()) jobs.reset();
    const bool is_loop = is_vacant_.exchange(false);
    if (is_loop) {
      let_events_wake_spare(false);
      has_spare_ = true;
      baton_.lock();
    } else if (!baton_.try_lock()) {
      if (report) post(std::move(report));
      continue;
    }
    // If the other thread is the loop, it is asleep, and is left so.
    const Turn turn(this, baton_);
    if (report) tasks_.push_back(std::move(report));
    if (jobs) offers_.insert(offers_.begin(), std::move(jobs));
    if (is_loop || is_stopping_) return is_loop;
    jobs = take_turn_for_sleeper();
  }
  return false;
}

// On an urgent thread.
void EventLoop::run_jobs_apart(Jobs jobs) {
  while (jobs) {
    keep_to_cores_of(env::Priority::kUrgent);
    Callback<> report = jobs->run_one();
    if (!jobs->has_more()) jobs.reset();
    if (!report) continue;
    if (!jobs && baton_.try_lock()) {
      const Turn turn(this, baton_);
      if (is_running_ && !is_stopping_) {
        tasks_.push_back(std::move(report));
        jobs = take_turn_for_sleeper();
        continue;
      }
    }
    EventLoop::post(std::move(report));  // The destructor may have begun.
  }
}

// Gives a job that this thread should run next, if there is one.
EventLoop::Jobs EventLoop::take_turn_for_sleeper() {
  run_tasks();
  arm_alarm();
  if (!tasks_.empty()) ring(bell_);
  return take_offer();
}

void EventLoop::hand_over(Jobs jobs) { urgent_threads_.put_in_charge_of(std::move(jobs)); }

void EventLoop::poll() {
  keep_to_cores_of(env::Priority::kUrgent);  // Either of two threads may be the loop.
  const bool is_in_a_round = round_ends_.has_value();
  if (is_in_a_round && !rest()) return;
  round_ends_.reset();
  std::array<epoll_event, 64> ready;
  const int timeout = tasks_.empty() && !is_in_a_round ? -1 : 0;  // No alarm is set in a round.
  baton_.unlock();
  const int count = epoll_wait(events_.get(), ready.data(), ready.size(), timeout);
  baton_.lock();
  if (rounds_ && count > 0 && count < std::ssize(ready)) begin_round();
  for (const epoll_event& event : std::span(ready).first(std::max(count, 0))) {
    if (is_stopping_) return;
    const int descriptor = event.data.fd;
    if (descriptor == alarm_.get()) alarm_at_.reset();
    if (descriptor == bell_.get()) take_posted();
    if (eventfd_t rings = 0; descriptor == end_.get()) {  // From a stop that is over.
      eventfd_read(descriptor, &rings);
      if (is_stopping_) ring(end_);
    }
    for (const std::uint32_t kind : {EPOLLIN, EPOLLOUT}) {
      if ((event.events & (kind | EPOLLHUP | EPOLLERR)) != 0 && descriptor < std::ssize(watches_) &&
          watches_[descriptor] != nullptr) {
        watches_[descriptor]->on_ready(kind);
      }
    }
  }
  fire_timers();
}

void EventLoop::begin_round() {
  const Nanos now = clock_.steady();
  const Nanos length = rounds_->length(now);
  is_in_rounds_ = length > 0ns;
  if (length == 0ns) return;
  round_ends_ = now + length;
  is_round_alarm_set_ = false;
}

// True if the round is over. No timer fires in it, since timers trust that all input has been read.
bool EventLoop::rest() {
  const Nanos left = *round_ends_ - clock_.steady();
  if (left <= 0ns) return true;
  if (!tasks_.empty()) return false;
  if (!std::exchange(is_round_alarm_set_, true)) set_alarm(round_alarm_, left);
  const auto waits_for_input = [this](int descriptor) {
    return descriptor < std::ssize(watches_) && watches_[descriptor] != nullptr &&
           watches_[descriptor]->waits_for_input();
  };
  std::array<pollfd, 1 + kMostAwaited> inputs;
  inputs[0] = {round_alarm_.get(), POLLIN};
  std::size_t count = 1;
  for (const int descriptor : awaited_) {
    if (count < inputs.size() && waits_for_input(descriptor))
      inputs[count++] = {descriptor, POLLIN};
  }
  baton_.unlock();
  ::poll(inputs.data(), count, -1);
  baton_.lock();
  if (inputs[0].revents != 0) return true;
  for (const pollfd& input : std::span(inputs).subspan(1, count - 1)) {
    if (input.revents != 0 && !is_stopping_ && waits_for_input(input.fd)) {
      watches_[input.fd]->on_ready(EPOLLIN);
    }
  }
  return false;
}

void EventLoop::fire_timers() {
  const Nanos now = clock_.steady();
  while (!timers_.empty() && timers_.begin()->first < now && !is_stopping_) {
    timers_.begin()->second->fire();
  }
}

void EventLoop::run_tasks() {
  if (tasks_.empty()) return;
  const Nanos end = clock_.steady() + kTaskStretch;
  do {
    round_.swap(tasks_);
    auto task = round_.begin();
    for (; task != round_.end() && !is_stopping_; ++task) std::exchange(*task, nullptr)();
    tasks_.insert(tasks_.begin(), std::move_iterator(task), std::move_iterator(round_.end()));
    round_.clear();
  } while (!tasks_.empty() && !is_stopping_ && clock_.steady() < end);
}

void EventLoop::take_posted() {
  const std::scoped_lock lock(posted_mutex_);
  std::ranges::move(posted_, std::back_inserter(tasks_));
  posted_.clear();
}

// The oldest. The others go to urgent threads.
EventLoop::Jobs EventLoop::take_offer() {
  if (offers_.empty()) return nullptr;
  for (Jobs& jobs : std::span(offers_).subspan(1)) hand_over(std::move(jobs));
  Jobs oldest = std::move(offers_.front());
  offers_.clear();
  return oldest;
}

// A timerfd has no slack. Its clock runs at another rate, so an early alarm is simply set again.
// Setting it can cost as much as a wake-up, so one that has become too early is left to ring.
void EventLoop::arm_alarm() {
  if (round_ends_ && is_patrolled_) return;
  if (timers_.empty() || (alarm_at_ && alarm_at_ <= timers_.begin()->first)) return;
  alarm_at_ = timers_.begin()->first;
  set_alarm(alarm_, *alarm_at_ - clock_.steady());
}

void EventLoop::let_events_wake_spare(bool wakes) {
  if (!is_spare_armed_.exchange(wakes) && !wakes) return;
  control(spare_events_, EPOLL_CTL_MOD, events_.get(), wakes ? EPOLLIN | EPOLLONESHOT : 0);
}

}  // namespace tidemark::os
