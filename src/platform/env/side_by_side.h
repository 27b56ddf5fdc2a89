// Lets a job that is on a worker do several things at once, so that their waits for a disk overlap.
// It is still one job: nothing of it is left running when the call returns.
#pragma once

#include <functional>

#include "base/result.h"

namespace tidemark::env {

// Calls `task` with each index below `count`, in any order and on any threads. It may get no other
// thread, so no task may wait for another, except for a lock. A task may call this again.
void side_by_side(std::size_t count, std::size_t most_at_once,
                  const std::function<void(std::size_t)>& task);
// The same, giving the failure with the lowest index. Every task runs, whichever fail.
Status try_side_by_side(std::size_t count, std::size_t most_at_once,
                        const std::function<Status(std::size_t)>& task);

// What a platform gives the threads of its workers. Without one, the tasks run in turn.
class Team {
 public:
  virtual ~Team() = default;
  virtual void run(std::size_t count, std::size_t most_at_once,
                   const std::function<void(std::size_t)>& task) = 0;

  static Team* set_for_this_thread(Team* team);  // Gives the one before. Either may be null.
};

}  // namespace tidemark::env
