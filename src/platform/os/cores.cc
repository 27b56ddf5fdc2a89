#include "os/cores.h"

#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

namespace tidemark::os {
namespace {

// With fewer, a busy host's requests queue for their few cores while the others are idle.
constexpr int kFewestCores = 8;

std::mutex mutex;
cpu_set_t all_cores;
bool are_apart = false;
std::atomic<bool> stay_together = false;
std::atomic<int> changes = 0;

// A thread that is never moved, so that it has the cores which a cpuset or taskset gives.
pthread_t start_witness() {
  std::thread witness([] {
    sigset_t all{};
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    while (true) pause();
  });
  const pthread_t handle = witness.native_handle();
  pthread_setname_np(handle, "cores");
  witness.detach();
  return handle;
}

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

void keep_cores_together() { stay_together = true; }

void set_cores_apart(bool is_wanted) {
  if (stay_together) return;
  {
    const std::scoped_lock lock(mutex);
    if (!is_wanted && !are_apart) return;
    static const pthread_t witness = start_witness();
    cpu_set_t given{};
    if (pthread_getaffinity_np(witness, sizeof given, &given) != 0) return;
    if (is_wanted == are_apart && CPU_EQUAL(&given, &all_cores)) return;
    all_cores = given;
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
