// Judges whether waiting for neighbours costs writes more than the 1 ms that replication may add.
// An idle round trip cannot tell: busy nodes answer late. No I/O.
#pragma once

#include "base/units.h"

namespace tidemark::mirror {

class Toll {
 public:
  void add(Nanos wait, Nanos now) {
    ++waits_;
    if (wait > kLongWait) ++long_waits_;
    if (now - period_began_ < kPeriod || waits_ < kFewestWaits) return;
    bad_periods_ = long_waits_ * kOneIn > waits_ ? bad_periods_ + 1 : 0;
    waits_ = long_waits_ = 0;
    period_began_ = now;
    if (bad_periods_ < kBadPeriods) return;
    bad_periods_ = 0;
    too_high_until_ = now + kRest;
  }

  // It stays true for a minute, since nothing is measured without mirrors.
  bool is_too_high(Nanos now) const { return now < too_high_until_; }

 private:
  // Lenient, since going alone has its price too: a hiccup must not end the mirrors.
  static constexpr Nanos kLongWait = 1ms;
  static constexpr int kOneIn = 10;
  static constexpr Nanos kPeriod = 1s;
  static constexpr int kFewestWaits = 50;
  static constexpr int kBadPeriods = 3;  // In a row.
  static constexpr Nanos kRest = 1min;

  int waits_ = 0;
  int long_waits_ = 0;
  int bad_periods_ = 0;
  Nanos period_began_{};
  Nanos too_high_until_ = Nanos::min();
};

}  // namespace tidemark::mirror
