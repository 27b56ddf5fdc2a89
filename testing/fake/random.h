// A seeded generator (SplitMix64) with its own distributions, because those of the standard
// library differ between versions and a seed must replay anywhere.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "base/units.h"

namespace tidemark::fake {

// A time drawn evenly from [least, most].
struct Delay {
  Nanos least{};
  Nanos most{};
};

class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) {}

  std::uint64_t next() {
    std::uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }
  // In [0, bound), which must not be empty.
  std::uint64_t below(std::uint64_t bound) { return next() % bound; }
  Nanos between(Nanos least, Nanos most) {
    return least + Nanos(below(static_cast<std::uint64_t>((most - least).count()) + 1));
  }
  Nanos draw(Delay delay) { return between(delay.least, delay.most); }
  bool chance(double probability) {
    return probability > 0 && static_cast<double>(next() >> 11) * 0x1p-53 < probability;
  }
  auto& pick(auto& items) {
    return *std::next(std::begin(items), static_cast<std::ptrdiff_t>(below(std::size(items))));
  }
  template <typename T>
  T one_of(std::initializer_list<T> items) {
    return pick(items);
  }

 private:
  std::uint64_t state_;
};

}  // namespace tidemark::fake
