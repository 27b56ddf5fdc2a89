#include "os/worker.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>

#include "os/scheduling.h"

namespace tidemark::os {
namespace {

constexpr std::size_t kLongestThreadName = 15;

// No device answers this quickly, so a sync that does has not waited for one.
constexpr Nanos kBriefJob = 8us;
// Each brief job earns a point. A job that is preempted now and then does not end the shortcut.
constexpr int kMostPoints = 64;
constexpr int kPointsForShortcut = 48;
constexpr int kPointsLostByLongJob = 12;

class ThreadWorker final : public env::Worker {
 public:
  ThreadWorker(env::Loop& loop, std::string_view name, env::Priority priority)
      : loop_(loop), name_(name.substr(0, kLongestThreadName)), priority_(priority) {}

  ~ThreadWorker() override {
    {
      const std::scoped_lock lock(mutex_);
      is_stopping_ = true;
    }
    wake_.notify_one();
    if (thread_.joinable()) thread_.join();
  }

  void run(Callback<> work, Callback<> done) override {
    const bool reports = done != nullptr;
    if (reports) dones_.push_back(std::move(done));
    if (has_shortcut_ && unfinished_ == 0 && points_ >= kPointsForShortcut) {
      perform(std::move(work));
      if (reports) report_finished();
      return;
    }
    ++unfinished_;
    {
      const std::scoped_lock lock(mutex_);
      jobs_.push_back({std::move(work), reports});
    }
    wake_.notify_one();
    if (!thread_.joinable()) thread_ = std::thread([this] { serve(); });
  }

  void allow_shortcut() override { has_shortcut_ = true; }

 private:
  struct Job {
    Callback<> work;
    bool reports = false;
  };

  void serve() {
    pthread_setname_np(pthread_self(), name_.c_str());
    schedule_as(priority_);
    while (auto job = next_job()) {
      perform(std::move(job->work));
      --unfinished_;
      if (job->reports) report_finished();
    }
  }

  void perform(Callback<> work) {
    const auto began = std::chrono::steady_clock::now();
    std::exchange(work, nullptr)();
    const bool was_brief = std::chrono::steady_clock::now() - began < kBriefJob;
    points_ = std::clamp(points_ + (was_brief ? 1 : -kPointsLostByLongJob), 0, kMostPoints);
  }

  // Waits for a job. None once the worker is being destroyed.
  std::optional<Job> next_job() {
    std::unique_lock lock(mutex_);
    wake_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    if (is_stopping_) return std::nullopt;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    return job;
  }

  // One trip to the loop reports every job that finishes before it arrives.
  void report_finished() {
    if (finished_.fetch_add(1) > 0) return;
    loop_.post([this, alive = std::weak_ptr(alive_)] {
      if (alive.expired()) return;
      for (auto count = finished_.exchange(0); count > 0 && !alive.expired(); --count) {
        Callback<> done = std::move(dones_.front());
        dones_.pop_front();
        done();
      }
    });
  }

  env::Loop& loop_;
  const std::string name_;
  const env::Priority priority_;
  std::thread thread_;
  std::deque<Callback<>> dones_;  // Loop thread only.
  std::atomic<std::size_t> finished_ = 0;
  bool has_shortcut_ = false;                // Loop thread only.
  std::atomic<std::size_t> unfinished_ = 0;  // Of the jobs given to the thread.
  int points_ = 0;                           // The loop's while no job is unfinished.

  std::mutex mutex_;  // Guards the next two.
  std::deque<Job> jobs_;
  bool is_stopping_ = false;
  std::condition_variable wake_;
  const std::shared_ptr<char> alive_ = std::make_shared<char>();
};

}  // namespace

std::unique_ptr<env::Worker> make_worker(env::Loop& loop, std::string_view name,
                                         env::Priority priority) {
  return std::make_unique<ThreadWorker>(loop, name, priority);
}

}  // namespace tidemark::os
