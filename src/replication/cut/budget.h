// One node's account of the 1 ms that replication may add to a write at p99. No I/O.
//
// So under 1% of replies may be slowed by more, by holds and by mirrors together. Mirrors come
// first, and stay whatever they cost: only they let the image pass a dead host. Holds get the rest
// or a least share, and the leader spaces the cuts to fit it.
#pragma once

#include <cstdint>
#include <utility>

#include "base/units.h"

namespace tidemark::cut {

struct Spending {
  std::uint32_t replies = 0;
  std::uint32_t slowed_by_holds = 0;
  std::uint32_t slowed_by_mirrors = 0;
};

// The share of replies that holds may slow, while mirrors slow this share.
double share_for_holds(double slowed_by_mirrors);

class Budget {
 public:
  void note_reply() { ++spending_.replies; }
  void note_hold(Nanos length);
  // For each write that waited for a neighbour: how long after its own disk that had it.
  void note_mirror_wait(Nanos wait);

  Spending take_spending() { return std::exchange(spending_, {}); }

 private:
  Spending spending_;
  Nanos usual_mirror_wait_{};
};

}  // namespace tidemark::cut
