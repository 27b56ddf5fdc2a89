#include "os/scheduling.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace tidemark::os {
namespace {

// From Linux 6.12, a thread that wakes preempts one that has asked for a longer slice. The length
// does not change its share of the core. Older kernels ignore it.
// The kernel's own, of up to 3 ms: with a shorter one the loop preempts its clients too, at each
// request, and a busy machine gets far less done.
constexpr Nanos kLoopSlice = 0ms;
// The kernel may wake a worker on the loop's core, though others are idle.
constexpr Nanos kUrgentSlice = 100us;
constexpr Nanos kBackgroundSlice = 30ms;
constexpr Nanos kLeisurelySlice = 4ms;  // A background thread that wakes waits for it to end.
constexpr int kLeisurelyNiceness = 10;  // A tenth of a usual thread's share, so it never starves.

// The argument of sched_setattr(2), which this glibc does not declare.
struct Attributes {
  std::uint32_t size = sizeof(Attributes);
  std::uint32_t policy = 0;
  std::uint64_t flags = 0;
  std::int32_t niceness = 0;
  std::uint32_t real_time_priority = 0;
  std::int64_t slice_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

void schedule(env::Priority priority, Nanos urgent_slice) {
  // An operator's own choice, such as a real-time policy, stands.
  if (sched_getscheduler(0) != SCHED_OTHER) return;
  Attributes wanted{.policy = SCHED_OTHER,
                    .niceness = getpriority(PRIO_PROCESS, 0),
                    .slice_ns = urgent_slice.count()};
  if (priority != env::Priority::kUrgent) {
    wanted.policy = SCHED_BATCH;  // When it wakes, it does not preempt the running thread.
    wanted.slice_ns = kBackgroundSlice.count();
  }
  if (priority == env::Priority::kLeisurely) {
    wanted.niceness += kLeisurelyNiceness;
    wanted.slice_ns = kLeisurelySlice.count();
  }
  syscall(SYS_sched_setattr, 0, &wanted, 0);
}

}  // namespace

void schedule_as(env::Priority priority) { schedule(priority, kUrgentSlice); }
void schedule_as_loop() { schedule(env::Priority::kUrgent, kLoopSlice); }

}  // namespace tidemark::os
