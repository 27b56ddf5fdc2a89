// Hands a file's dirty pages to the device a few writes at a time. A journal's sync on the same
// device then waits behind those few, and not behind thousands. Any thread may call.
#pragma once

#include <mutex>
#include <vector>

#include "env/disk.h"
#include "os/queue_depth.h"

namespace tidemark::os {

// A write to the device has at most this, times the depth of the queue.
inline constexpr std::uint64_t kWritebackStepBytes = 64 * kKiB;

// In order, of whole pages, and each as large as it may be.
std::vector<env::Range> writes_for(std::vector<env::Range> dirty);

class PacedWriteback {
 public:
  explicit PacedWriteback(int descriptor) : descriptor_(descriptor) {}

  void note_write(env::Range range);
  // One round: all that was noted. Blocks until the last of it has been started.
  void start();
  // As fdatasync(2), but gives an errno or zero. It also tells of a failure that a round has met,
  // since the kernel reports each only once.
  int sync();

 private:
  std::vector<env::Range> take_dirty();
  void await(env::Range range);

  const int descriptor_;
  std::mutex dirty_mutex_;
  std::vector<env::Range> dirty_;
  std::mutex round_mutex_;  // Held for a round, and guards the depth.
  QueueDepth depth_{1};
  std::mutex waiting_mutex_;  // Held by whoever may be told of a failure, and guards that.
  int failure_ = 0;
};

}  // namespace tidemark::os
