#include "os/thread_pool.h"

#include <pthread.h>

#include <map>
#include <thread>

#include "os/cores.h"
#include "os/scheduling.h"

namespace tidemark::os {
namespace {

constexpr std::size_t kLongestThreadName = 15;
constexpr std::size_t kMostHelpers = 32;  // Beyond these, each job does its tasks alone.
constexpr std::size_t kKeptSleepers = 2;
constexpr Nanos kLongestSleep = 5s;  // Of the others, which then end.

thread_local const ThreadPool* own_pool = nullptr;

}  // namespace

// A helper may wake only after the job has gone on, and then finds no task left.
struct ThreadPool::Tasks {
  void do_some() {
    for (std::size_t index = next++; index < count; index = next++) {
      task(index);
      if (++finished == count) finished.notify_one();
    }
  }

  const std::function<void(std::size_t)>& task;
  const std::size_t count;
  std::atomic<std::size_t> next = 0;
  std::atomic<std::uint32_t> finished = 0;
};

ThreadPool& ThreadPool::of(std::string_view name, env::Priority priority) {
  struct Pools {
    std::mutex mutex;
    std::map<std::pair<std::string, env::Priority>, std::unique_ptr<ThreadPool>> by_kind;
  };
  static Pools& pools = *new Pools;  // Their threads sleep on while the process exits.
  const std::string short_name(name.substr(0, kLongestThreadName));
  const std::scoped_lock lock(pools.mutex);
  std::unique_ptr<ThreadPool>& pool = pools.by_kind[{short_name, priority}];
  if (!pool) pool.reset(new ThreadPool(short_name, priority));
  return *pool;
}

void ThreadPool::lend(Callback<> work) {
  std::unique_lock lock(mutex_);
  if (sleepers_.empty()) {
    lock.unlock();
    // A thread inherits its maker's niceness.
    return std::thread(&ThreadPool::serve, this, std::move(work), own_pool == this).detach();
  }
  const std::shared_ptr<Sleeper> sleeper = std::move(sleepers_.back());
  sleepers_.pop_back();
  sleeper->work = std::move(work);
  lock.unlock();
  sleeper->called.notify_one();
}

void ThreadPool::serve(Callback<> work, bool is_scheduled) {
  pthread_setname_np(pthread_self(), name_.c_str());
  if (!is_scheduled) schedule_as(priority_);
  own_pool = this;
  env::Team::set_for_this_thread(this);
  for (; work; work = wait_for_work()) {
    keep_to_cores_of(priority_);
    std::exchange(work, nullptr)();
  }
}

Callback<> ThreadPool::wait_for_work() {
  thread_local const auto self = std::make_shared<Sleeper>();
  const auto is_called = [] { return self->work != nullptr; };
  std::unique_lock lock(mutex_);
  sleepers_.push_back(self);
  if (sleepers_.size() <= kKeptSleepers) {  // Later ones lie on top, and are called first.
    self->called.wait(lock, is_called);
  } else if (!self->called.wait_for(lock, kLongestSleep, is_called)) {
    std::erase(sleepers_, self);
  }
  return std::exchange(self->work, nullptr);
}

void ThreadPool::run(std::size_t count, std::size_t most_at_once,
                     const std::function<void(std::size_t)>& task) {
  const auto tasks = std::make_shared<Tasks>(task, count);
  for (std::size_t busy = 1; busy < std::min(count, most_at_once) && helpers_ < kMostHelpers;
       ++busy) {
    ++helpers_;
    lend([this, tasks] {
      tasks->do_some();
      --helpers_;
    });
  }
  tasks->do_some();
  for (std::uint32_t seen = tasks->finished; seen < count; seen = tasks->finished) {
    tasks->finished.wait(seen);
  }
}

}  // namespace tidemark::os
