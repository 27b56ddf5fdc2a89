// Writes zeroes over a range of a file, on a thread of its own, ahead of a writer that goes up
// through the same range. It leaves the disk idle for three quarters of the time.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>

#include "env/disk.h"

namespace tidemark::os {

class Zeroer {
 public:
  static constexpr std::uint64_t kStepBytes = 512 * kKiB;

  // `zero` is given at most a step. Its first failure ends the work, which is only a saving.
  Zeroer(env::Range range, std::function<Status(env::Range)> zero);

  // Call before each write: no zeroes will land on it or below it. Waits for a step only if the
  // writer has caught up.
  void keep_clear_of(env::Range write);

 private:
  void run(const std::stop_token& stop);

  const std::uint64_t end_;
  std::function<Status(env::Range)> zero_;
  std::mutex step_;                  // Held during one, and to change the next.
  std::atomic<std::uint64_t> next_;  // Nothing below is being zeroed, or will be.
  std::jthread thread_;
};

}  // namespace tidemark::os
