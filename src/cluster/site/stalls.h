// Tells from the lateness of a timer whether this process is starved of processor time. No I/O.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace tidemark::site {

class Stalls {
 public:
  static constexpr Nanos kStall = 50ms;  // A busy machine's timers are less late than this.

  // A timer that was set `elapsed` ago has fired `late`. One pause, however long, is not enough.
  void note(Nanos elapsed, Nanos late, Nanos now) {
    const Nanos stalled = late > kStall ? std::min(late, kMostOfOne) : 0ns;
    debt_ = std::clamp(debt_ + stalled - std::min(elapsed, kMostOfOne) / 4, 0ns, 2 * kStarved);
    if (is_stalling()) starved_until_ = now + kMemory;
  }

  bool is_stalling() const { return debt_ > kStarved; }  // It ends within 2 s of the stalls.
  bool is_starved(Nanos now) const { return now < starved_until_; }

 private:
  static constexpr Nanos kMostOfOne = 500ms;
  static constexpr Nanos kStarved = 400ms;  // Of stalls, beyond a quarter of the time.
  static constexpr Nanos kMemory = 1min;

  Nanos debt_{};
  Nanos starved_until_ = Nanos::min();
};

}  // namespace tidemark::site
