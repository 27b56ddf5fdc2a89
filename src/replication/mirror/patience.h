// How long to wait for the first neighbour before the second is asked too. No I/O.
//
// To ask both doubles an exchange's cost, and on a full machine that makes the next one late as
// well. So this follows the time that only one exchange in ten exceeds, however they are spread.
// See journal/decisions/hedging.md.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace tidemark::mirror {

class Patience {
 public:
  Nanos limit() const { return limit_; }

  void note_exchange(Nanos took) {
    const Nanos step = limit_ / kSteps;
    limit_ = std::clamp(limit_ + (took > limit_ ? kPromptPerLate * step : -step), kLeast, kMost);
  }

 private:
  static constexpr Nanos kLeast = 500us;  // On a quick network it never asks both.
  static constexpr Nanos kMost = 8ms;
  static constexpr int kPromptPerLate = 9;
  static constexpr int kSteps = 128;

  Nanos limit_ = kLeast;
};

}  // namespace tidemark::mirror
