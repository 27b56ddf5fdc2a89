// One node's account of the 1 ms that replication may add to a write at p99. No I/O.
//
// So under 1% of replies may be slowed by more, by holds and by mirrors together. Mirrors come
// first, up to their share: only they let the image pass a dead host. Holds get the rest, and the
// leader spaces the cuts to fit it.
//
// Mirrors are judged in a rehearsal, in which neighbours get the records and nobody waits for them.
// To pass takes half the share that they may then use, and each failure doubles the rest before
// the next. So finding out delays no write, and a load near the limit does not make them flap.
#pragma once

#include <cstdint>
#include <optional>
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
  enum class Mirrors { kRehearsing, kFit, kResting };

  // `seed` keeps the nodes of a site from rehearsing at the same time.
  explicit Budget(std::uint64_t seed) : seed_(seed) {}

  void note_reply() { ++spending_.replies; }
  void note_hold(Nanos length);
  // For each write: how long after its own disk a neighbour had it. `is_felt`: it waited for that.
  void note_mirror_wait(Nanos wait, bool is_felt, Nanos now);
  // Call often while neighbours get every record.
  void note_mirrors_running(Nanos now);

  Mirrors mirrors(Nanos now) const;
  Spending take_spending() { return std::exchange(spending_, {}); }

 private:
  struct Rehearsal {
    Nanos began{};
    double writes = 0;
    double slow = 0;
  };

  void rest(Nanos now);

  std::uint64_t seed_;
  Spending spending_;
  Nanos usual_mirror_wait_{};  // Of those that are felt.
  std::optional<Rehearsal> rehearsal_;
  std::optional<Nanos> fit_since_;
  double overdraft_ = 0;  // Slow writes beyond the mirrors' share.
  Nanos last_write_{};
  Nanos usual_gap_ = 1s;  // Between writes.
  Nanos last_rest_{};
  Nanos rests_until_ = Nanos::min();
};

}  // namespace tidemark::cut
