// The threads of all workers that have one name and priority. A worker borrows one while it has
// jobs, so their number follows the work that is under way, and not the shards. Any thread.
//
// Invariant: work never waits for a thread. So a sick disk holds up only the workers that use it.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <string>
#include <vector>

#include "env/loop.h"
#include "env/side_by_side.h"

namespace tidemark::os {

class ThreadPool final : private env::Team {
 public:
  static ThreadPool& of(std::string_view name, env::Priority priority);  // It is never destroyed.

  void lend(Callback<> work);

 private:
  struct Sleeper {
    std::condition_variable called;
    Callback<> work;
  };
  struct Tasks;

  ThreadPool(std::string name, env::Priority priority)
      : name_(std::move(name)), priority_(priority) {}

  void run(std::size_t count, std::size_t most_at_once,
           const std::function<void(std::size_t)>& task) override;
  void serve(Callback<> work, bool is_scheduled);
  Callback<> wait_for_work();

  const std::string name_;
  const env::Priority priority_;
  std::atomic<std::size_t> helpers_ = 0;  // Lent to jobs that work side by side.
  std::mutex mutex_;
  std::vector<std::shared_ptr<Sleeper>> sleepers_;  // The last has the warmest caches.
};

}  // namespace tidemark::os
