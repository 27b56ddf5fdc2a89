// The times of a term's cuts, on the leader's clock. A member that knows the grid needs no word
// about a single cut, so one that was paused can still mark those that it slept through.
#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace tidemark::cut {

struct Grid {
  Nanos from{};
  Nanos stride{};  // Zero: there are no cuts.
  std::optional<Nanos> patient;
  Nanos check_spread{};

  bool has_cuts() const { return stride > 0ns; }
  // Multiples of the stride, so that two strides still have cuts in common.
  Nanos first_after(Nanos time) const {
    const Nanos past = std::max(time, from - 1ns);
    return past - (past % stride + stride) % stride + stride;
  }
};

}  // namespace tidemark::cut
