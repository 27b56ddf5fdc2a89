#include "os/scattered_writes.h"

#include <fcntl.h>

#include "base/aligned_buffer.h"
#include "os/descriptor.h"
#include "os/write_queue.h"

namespace tidemark::os {

bool write_past_cache(int descriptor, std::span<const env::Write> writes, QueueDepth& depth,
                      const std::function<bool(env::Range)>& admits) {
  // Not by its path, where another file may lie by now.
  const Descriptor direct(
      open(fmt::format("/proc/self/fd/{}", descriptor).c_str(), O_WRONLY | O_CLOEXEC | O_DIRECT));
  if (!direct.is_open()) return false;
  std::size_t bytes = 0;
  for (const env::Write& write : writes) bytes += write.data.size();
  AlignedBuffer buffer;
  std::span<char> room = buffer.get(bytes);

  WriteQueue queue(direct.get(), QueueDepth::kMost);
  depth.begin_round();
  for (const auto& [offset, data] : writes) {
    queue.await(depth.now() - 1);
    if (queue.failure() != 0 || !admits({offset, data.size()})) return false;
    const env::Write copy{offset, {room.data(), data.copy(room.data(), data.size())}};
    room = room.subspan(data.size());
    queue.start({&copy, 1});
  }
  queue.await(0);
  return queue.failure() == 0;
}

}  // namespace tidemark::os
