// A worker for what usually may wait for a busy core, but not once that begins to do harm.
// A thread cannot take back the priority that it gave up, so there are two, which never overlap.
#pragma once

#include <deque>

#include "env/loop.h"

namespace tidemark::env {

class HurriedWorker final : public Worker {
 public:
  HurriedWorker(Loop& loop, std::string_view name, Priority usual = Priority::kLeisurely,
                Priority hurried = Priority::kBackground)
      : usual_(loop.worker(name, usual)), hurried_(loop.worker(name, hurried)) {}

  void hurry(bool is_wanted) { wants_hurry_ = is_wanted; }  // For the jobs that follow.
  void run(Callback<> work, Callback<> done) override;

 private:
  struct Job {
    Callback<> work;
    Callback<> done;
  };

  void hand_out();

  bool wants_hurry_ = false;
  bool is_hurried_ = false;
  std::size_t handed_out_ = 0;
  std::deque<Job> waiting_;  // For the other thread to finish.
  std::unique_ptr<Worker> usual_;
  std::unique_ptr<Worker> hurried_;
};

}  // namespace tidemark::env
