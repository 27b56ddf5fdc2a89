// How long a machine may stall before it is passed over. A shared disk stalls for 1 to 2 s every
// day. That must cost no takeover, no election and no copy, while a fault must cost far under 30 s.
#pragma once

#include <utility>

#include "base/units.h"

namespace tidemark::site {

inline constexpr Nanos kLongestStall = 3s;

// Tells lateness that goes on, or keeps coming back at once, from a stall that ends. No I/O.
class Spell {
 public:
  // Call while something is late, several times a second. True once that is more than a stall.
  bool has_lasted(Nanos now) {
    if (std::exchange(late_at_, now) < now - kLeastBreak) since_ = now;
    return now - since_ >= kLongestStall - kLeastBreak;
  }

 private:
  static constexpr Nanos kLeastBreak = 500ms;

  Nanos since_{};
  Nanos late_at_ = Nanos::min();
};

}  // namespace tidemark::site
