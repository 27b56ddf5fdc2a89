// Turns the kernel's packet timestamps, which are wall-clock time, into steady readings. No I/O.
//
// The gap between the two clocks is measured before a packet can have arrived and again when it is
// read, and the smaller one is used. So a step or a slew in between makes an arrival seem later
// than it was, never earlier. Only a step back that is undone before the read goes unseen.
#pragma once

#include <algorithm>
#include <optional>

#include "env/loop.h"

namespace tidemark::os {

class ArrivalClock {
 public:
  explicit ArrivalClock(const env::Clock& clock) : clock_(clock) {}

  void before_read() { gap_at_read_ = measure_gap(); }
  // `stamp` is that of the last packet read. `drained`: the read left nothing in the socket.
  void after_read(std::optional<Nanos> stamp, bool drained) {
    least_gap_ = least_gap_.transform([&](Nanos gap) { return std::min(gap, gap_at_read_); });
    arrival_.reset();
    if (stamp && least_gap_) {
      arrival_ = std::min(*stamp - std::min(*least_gap_, measure_gap()), clock_.steady());
    }
    if (drained) least_gap_ = gap_at_read_;
  }

  // All that has been read was in this machine by then.
  std::optional<Nanos> arrival() const { return arrival_; }

 private:
  // A delay between the two readings makes the gap smaller, which is the safe side.
  Nanos measure_gap() const {
    const Nanos wall = clock_.wall();
    return wall - clock_.steady();
  }

  const env::Clock& clock_;
  Nanos gap_at_read_{};
  std::optional<Nanos> least_gap_;  // Since the socket was last empty.
  std::optional<Nanos> arrival_;
};

}  // namespace tidemark::os
