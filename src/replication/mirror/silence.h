// Tells when a shard has waited so long for any neighbour that it should go alone. No I/O.
//
// To go alone for nothing leaves writes unmirrored for a moment, and costs two swaps in etcd. So a
// stall of the shard's own process does not count, and a crowded machine's slow exchanges are
// remembered. See journal/decisions/hedging.md.
#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace tidemark::mirror {

class Silence {
 public:
  // Call at least every kLongestStep while a request waits. `acks` counts those of all neighbours.
  void look(std::uint64_t acks, Nanos now) {
    const bool goes_on = looked_at_ && acks == acks_;
    const Nanos step = now - looked_at_.value_or(now);
    lasted_ = goes_on && step <= kLongestStep ? lasted_ + step : 0ns;
    looked_at_ = now;
    acks_ = acks;
  }

  void end() {
    looked_at_.reset();
    lasted_ = 0ns;
  }

  void note_exchange(Nanos took, Nanos now) {
    if (now >= halve_at_) {
      worst_ /= 2;
      halve_at_ = now + kHalfLife;
    }
    if (took <= worst_ || took > kMostLimit) return;  // A longer one was a fault.
    worst_ = took;
    halve_at_ = now + kHalfLife;
  }

  bool is_too_long(Nanos usual_exchange) const {
    return lasted_ >=
           std::clamp(std::max(10 * usual_exchange, 3 * worst_), kLeastLimit, kMostLimit);
  }

 private:
  static constexpr Nanos kLeastLimit = 20ms;
  static constexpr Nanos kMostLimit = 250ms;
  static constexpr Nanos kLongestStep = 12ms;  // The neighbours may have stalled with this process.
  static constexpr Nanos kHalfLife = 10s;

  std::optional<Nanos> looked_at_;
  std::uint64_t acks_ = 0;
  Nanos lasted_{};
  Nanos worst_{};  // Of late.
  Nanos halve_at_{};
};

}  // namespace tidemark::mirror
