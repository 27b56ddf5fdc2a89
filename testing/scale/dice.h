// Seeded draws from the distributions that the model uses.
#pragma once

#include <cmath>
#include <numbers>

#include "base/units.h"
#include "fake/random.h"

namespace tidemark::scale {

struct Dice {
  fake::Random random;

  double even() { return (static_cast<double>(random.next() >> 11U) + 0.5) * 0x1p-53; }
  double lognormal(double sigma) {  // Its median is 1.
    const double radius = std::sqrt(-2 * std::log(even()));
    return std::exp(sigma * radius * std::cos(2 * std::numbers::pi * even()));
  }
  Nanos gap(double per_second) { return duration_cast<Nanos>(1s * -std::log(even()) / per_second); }
};

}  // namespace tidemark::scale
