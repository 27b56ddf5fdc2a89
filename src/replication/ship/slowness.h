// Tells whether a shard ships slower than it writes through the fault of its own machine. No I/O.
//
// A backlog that shrinks is no such case, and neither is one that waits for the link or the
// standby.
#pragma once

#include <cstdint>
#include <utility>

#include "base/units.h"

namespace tidemark::ship {

// Times are on the boot clock.
class Slowness {
 public:
  Slowness(Nanos now, std::uint64_t waiting_bytes)
      : noted_at_(now), began_at_(now), shipped_until_(now), waiting_bytes_(waiting_bytes) {}

  // Call whenever `is_at_work` may have changed: a batch is being read or compressed.
  template <typename WaitingBytes>
  void note(bool is_at_work, Nanos now, WaitingBytes waiting_bytes) {
    if (std::exchange(is_at_work_, is_at_work)) worked_ += now - noted_at_;
    noted_at_ = now;
    if (now - began_at_ < kPeriod) return;
    const std::uint64_t before = std::exchange(waiting_bytes_, waiting_bytes());
    // A backlog also shrinks when it folds, so it must do so twice in a row to end a verdict.
    const bool had_grown = std::exchange(has_grown_, waiting_bytes_ >= before);
    loses_ground_ =
        worked_ >= (now - began_at_) / 10 * 9 && (has_grown_ || (loses_ground_ && had_grown));
    began_at_ = now;
    worked_ = {};
  }
  void note_cut(Nanos date) { shipped_until_ = date; }

  bool is_falling_behind(Nanos now) const {
    return loses_ground_ && now - shipped_until_ >= kPeriod;
  }

 private:
  static constexpr Nanos kPeriod = 5s;

  Nanos noted_at_;
  Nanos began_at_;
  Nanos shipped_until_;
  std::uint64_t waiting_bytes_;
  Nanos worked_{};
  bool is_at_work_ = false;
  bool has_grown_ = false;
  bool loses_ground_ = false;
};

}  // namespace tidemark::ship
