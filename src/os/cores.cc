#include "os/cores.h"

#include <atomic>
#include <mutex>

namespace tidemark::os {
namespace {

constexpr int kFewestCores = 4;

std::mutex mutex;
cpu_set_t all_cores;
bool are_apart = false;
std::atomic<int> changes = 0;

}  // namespace

cpu_set_t share_of(const cpu_set_t& all, env::Priority priority) {
  const int count = CPU_COUNT(&all);
  if (count < kFewestCores) return all;
  const int in_background = (3 * count + 7) / 8;
  const bool serves = priority == env::Priority::kUrgent || priority == env::Priority::kBrief;
  cpu_set_t share{};
  for (int core = 0, seen = 0; seen < count; ++core) {
    if (CPU_ISSET(core, &all) && (seen++ >= in_background) == serves) CPU_SET(core, &share);
  }
  return share;
}

void set_cores_apart(bool is_wanted) {
  {
    const std::scoped_lock lock(mutex);
    if (is_wanted == are_apart) return;
    if (is_wanted && sched_getaffinity(0, sizeof all_cores, &all_cores) != 0) return;
    are_apart = is_wanted;
    ++changes;
  }
  keep_to_cores_of(env::Priority::kUrgent);
}

void keep_to_cores_of(env::Priority priority) {
  thread_local int followed = 0;
  if (followed == changes) return;
  std::unique_lock lock(mutex);
  followed = changes;
  const cpu_set_t cores = are_apart ? share_of(all_cores, priority) : all_cores;
  lock.unlock();
  sched_setaffinity(0, sizeof cores, &cores);  // A refusal costs only latency.
}

}  // namespace tidemark::os
