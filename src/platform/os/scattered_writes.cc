#include "os/scattered_writes.h"

#include <fcntl.h>

#include "os/descriptor.h"
#include "os/write_queue.h"

namespace tidemark::os {
namespace {
constexpr std::uint64_t kMostBytesInFlight = 8 * kMiB;  // The heap keeps as much when it is freed.
}

bool write_past_cache(int descriptor, std::span<const env::Write> writes, QueueDepth& depth,
                      const std::function<bool(env::Range)>& admits) {
  // Not by its path, where another file may lie by now.
  const Descriptor direct(
      open(fmt::format("/proc/self/fd/{}", descriptor).c_str(), O_WRONLY | O_CLOEXEC | O_DIRECT));
  if (!direct.is_open()) return false;
  WriteQueue queue(direct.get(), QueueDepth::kMost);
  depth.begin_round();
  for (const auto& [offset, data] : writes) {
    queue.await(depth.now() - 1);
    while (queue.copied_bytes() >= kMostBytesInFlight) queue.await(queue.in_flight() - 1);
    if (queue.failure() != 0 || !admits({offset, data.size()})) return false;
    queue.start_copy({offset, data});
  }
  queue.await(0);
  return queue.failure() == 0;
}

}  // namespace tidemark::os
