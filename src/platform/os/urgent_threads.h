// The threads of a loop's urgent workers. Any of them serves any worker, and the one that was busy
// last is called first, since its caches are the warmest. There are never more than were busy at
// once, so no job waits for one.
#pragma once

#include <functional>
#include <list>
#include <mutex>
#include <vector>

#include "os/worker.h"

namespace tidemark::os {

class UrgentThreads {
 public:
  using Jobs = std::shared_ptr<JobQueue>;

  explicit UrgentThreads(std::function<void(Jobs)> serve);
  ~UrgentThreads();  // Waits until each `serve` has returned.

  // Has `serve` called with them on one of the threads. Loop only.
  void put_in_charge_of(Jobs jobs);

 private:
  struct Member;

  void take_part(Member& member);

  std::function<void(Jobs)> serve_;
  std::list<Member> members_;
  std::mutex mutex_;
  std::vector<Member*> idle_;  // Guarded by it.
};

}  // namespace tidemark::os
