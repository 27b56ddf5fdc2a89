// Tells when committed staging has kept growing: the volumes then take less than arrives, though
// the lag shows nothing until the disk is full.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/units.h"

namespace tidemark::store {

class StagingGrowth {
 public:
  void note(std::uint64_t bytes, Nanos now) {
    if (bytes == 0 || now >= began_at_ + 2 * kPeriod) lows_ = {};
    if (now >= began_at_ + kPeriod) {
      std::shift_left(lows_.begin(), lows_.end(), 1);
      lows_.back() = bytes;
      began_at_ = now;
    }
    lows_.back() = std::min(lows_.back(), bytes);
  }
  bool has_lasted(Nanos now) const {
    return 0 < lows_[0] && lows_[0] < lows_[1] && lows_[1] < lows_[2] && lows_[2] < lows_[3] &&
           now < began_at_ + 2 * kPeriod;
  }

 private:
  static constexpr Nanos kPeriod = 20s;

  // The least of each of the last periods, since each step of the drain takes a bite.
  std::array<std::uint64_t, 4> lows_{};
  Nanos began_at_ = Nanos::min();  // Of the last.
};

}  // namespace tidemark::store
