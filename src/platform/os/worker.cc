#include "os/worker.h"

#include <algorithm>

#include "os/cores.h"
#include "os/thread_pool.h"

namespace tidemark::os {
namespace {
constexpr Nanos kLongestQuickJob = 80us;
constexpr Nanos kLongestQuickJobInRounds = 1ms;  // Each hand-over then queues for a core.
}  // namespace

JobQueue::JobQueue(env::Loop& loop, std::string_view name, env::Priority priority)
    : loop_(loop), priority_(priority), threads_(ThreadPool::of(name, priority)) {}

bool JobQueue::add(Callback<> work, Callback<> done) {
  const bool reports = done != nullptr;
  if (reports) dones_.push_back(std::move(done));
  const std::scoped_lock lock(mutex_);
  jobs_.push_back({std::move(work), reports});
  if (charge_ != Charge::kNobody) return false;
  charge_ = Charge::kLoop;
  return true;
}

void JobQueue::leave_to_own_thread() {
  {
    const std::scoped_lock lock(mutex_);
    if (is_closed_) return;
    charge_ = Charge::kOwnThread;
  }
  threads_.lend([self = shared_from_this()] { self->serve(); });
}

void JobQueue::close() {
  std::deque<Job> dropped;
  {
    std::unique_lock lock(mutex_);
    is_closed_ = true;
    dropped.swap(jobs_);
    changed_.wait(lock, [this] { return !is_running_ && servers_ == 0; });
  }
  std::exchange(dones_, {});
}

Callback<> JobQueue::run_one() {
  std::unique_lock lock(mutex_);
  if (jobs_.empty()) return nullptr;
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  is_running_ = true;
  lock.unlock();
  const auto began = std::chrono::steady_clock::now();
  std::exchange(job.work, nullptr)();
  const Nanos took = std::chrono::steady_clock::now() - began;
  const auto note = [took](std::atomic<int>& slowness, Nanos limit) {
    slowness = std::clamp(slowness + (took > limit ? 1 : -1), 0, kMostSlowness);
  };
  note(slowness_, kLongestQuickJob);
  note(slowness_in_rounds_, kLongestQuickJobInRounds);
  lock.lock();
  is_running_ = false;
  if (is_closed_) changed_.notify_all();
  if (!job.reports || finished_.fetch_add(1) > 0) return nullptr;
  return [self = shared_from_this()] { self->report(); };
}

bool JobQueue::has_more() {
  const std::scoped_lock lock(mutex_);
  if (jobs_.empty()) charge_ = Charge::kNobody;
  return !jobs_.empty();
}

void JobQueue::serve() {
  {
    const std::scoped_lock lock(mutex_);
    if (is_closed_) return;
    ++servers_;
  }
  for (bool goes_on = true; goes_on;) {
    keep_to_cores_of(priority_);
    Callback<> finished = run_one();
    goes_on = has_more();  // First, so that a job which the report adds finds the queue idle.
    if (finished) loop_.post(std::move(finished));
  }
  const std::scoped_lock lock(mutex_);
  if (--servers_ == 0 && is_closed_) changed_.notify_all();
}

// One trip to the loop reports every job that finishes before it arrives.
void JobQueue::report() {
  for (auto count = finished_.exchange(0); count > 0 && !dones_.empty(); --count) {
    Callback<> done = std::move(dones_.front());
    dones_.pop_front();
    done();
  }
}

}  // namespace tidemark::os
