// A worker: a queue of jobs, which borrows a thread while it has any.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "env/loop.h"

namespace tidemark::os {

// Whoever is *in charge* of it, and nobody else, runs its jobs: its own thread, or one of the loop.
class JobQueue : public std::enable_shared_from_this<JobQueue> {
 public:
  JobQueue(env::Loop& loop, std::string_view name, env::Priority priority);

  // --- On the loop.
  // True if it was idle: the caller is now in charge.
  [[nodiscard]] bool add(Callback<> work, Callback<> done);
  void leave_to_own_thread();
  // Whether its recent jobs took less time than going to another thread and back does.
  bool is_quick(bool is_in_rounds) const {
    return (is_in_rounds ? slowness_in_rounds_ : slowness_) < kMostSlowness / 2;
  }
  void close();  // As the destructor of an env::Worker.

  // --- For whoever is in charge.
  // Gives what the loop must then run to report the job, unless an earlier report will cover it.
  [[nodiscard]] Callback<> run_one();
  // False if it is idle again, with nobody in charge.
  [[nodiscard]] bool has_more();

 private:
  struct Job {
    Callback<> work;
    bool reports = false;
  };
  enum class Charge { kNobody, kLoop, kOwnThread };
  static constexpr int kMostSlowness = 8;

  void serve();
  void report();

  env::Loop& loop_;
  const env::Priority priority_;
  class ThreadPool& threads_;
  std::deque<Callback<>> dones_;  // Loop only.
  std::atomic<std::size_t> finished_ = 0;
  std::atomic<int> slowness_ = 0;
  std::atomic<int> slowness_in_rounds_ = 0;

  std::mutex mutex_;  // Guards the rest.
  std::deque<Job> jobs_;
  Charge charge_ = Charge::kNobody;
  bool is_running_ = false;
  int servers_ = 0;  // Borrowed threads that may still use the loop.
  bool is_closed_ = false;
  std::condition_variable changed_;
};

}  // namespace tidemark::os
