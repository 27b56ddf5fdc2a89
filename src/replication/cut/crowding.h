// Tells from the lateness of timers whether a site is short of processor time. No I/O.
//
// It takes the median timer of the median host. So neither a slow network, nor pauses, nor a few
// starved hosts count. What a longer period gains and costs: journal/decisions/period-of-cuts.md.
#pragma once

#include <array>
#include <vector>

#include "base/units.h"

namespace tidemark::cut {

// Of one node's latest timers.
class Lateness {
 public:
  void note(Nanos lateness) { latest_[next_++ % latest_.size()] = lateness; }
  Nanos median() const;

 private:
  std::array<Nanos, 7> latest_{};
  std::size_t next_ = 0;
};

class Crowding {
 public:
  void note(std::vector<Nanos> lateness_of_each_host, Nanos now);
  Nanos stretched(Nanos period) const;  // To 100 ms at most.

 private:
  int doublings_ = 0;
  Nanos needed_at_{};
};

}  // namespace tidemark::cut
