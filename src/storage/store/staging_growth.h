// Tells when committed staging has kept growing: the volumes then take less than arrives, though
// the lag shows nothing until the disk is full.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace tidemark::store {

class StagingGrowth {
 public:
  static constexpr Nanos kPeriod = 10s;
  static constexpr int kPeriodsWorthTelling = 6;

  void note(std::uint64_t bytes, Nanos now) {
    if (bytes != 0 && now < noted_at_ + kPeriod) return;
    periods_ = bytes > bytes_ && is_recent(now) ? periods_ + 1 : 0;
    bytes_ = bytes;
    noted_at_ = now;
  }
  bool has_lasted(Nanos now) const { return periods_ >= kPeriodsWorthTelling && is_recent(now); }

 private:
  bool is_recent(Nanos now) const { return now < noted_at_ + 2 * kPeriod; }

  std::uint64_t bytes_ = 0;
  Nanos noted_at_ = Nanos::min();
  int periods_ = 0;
};

}  // namespace tidemark::store
