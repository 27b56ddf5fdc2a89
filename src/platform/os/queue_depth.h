// How many of a file's writes may be at its device at once. A journal's sync on the same device
// waits behind them, so they are few unless the device needs more: the depth doubles while a round
// takes long, and halves after a quick one. See journal/decisions/paced-writeback.md.
#pragma once

#include <algorithm>
#include <chrono>

#include "base/units.h"

namespace tidemark::os {

class QueueDepth {
 public:
  static constexpr std::size_t kMost = 256;

  explicit QueueDepth(std::size_t least) : least_(least), depth_(least) {}

  void begin_round() {
    depth_ = std::max(least_, depth_ / 2);
    doubles_at_ = Clock::now() + kDoublingTime;
  }
  std::size_t now() {
    if (const auto time = Clock::now(); time >= doubles_at_) {
      depth_ = std::min(kMost, 2 * depth_);
      doubles_at_ = time + kDoublingTime;
    }
    return depth_;
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr Nanos kDoublingTime = 20ms;

  std::size_t least_;
  std::size_t depth_;
  Clock::time_point doubles_at_;
};

}  // namespace tidemark::os
