// Holds the connections that share it to one rate, in the order in which they come.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace tidemark::nbd {

class Pace {
 public:
  explicit Pace(std::uint64_t bytes_per_second)
      : rate_(std::max<std::uint64_t>(bytes_per_second, 1)) {}

  std::uint64_t rate() const { return rate_; }
  std::size_t most_at_once() const { return std::max<std::uint64_t>(rate_ / 100, 4 * kKiB); }

  // How long the connection that has just taken in so much must wait.
  Nanos pay(std::uint64_t bytes, Nanos now) {
    paid_until_ = std::max(paid_until_, now - kCredit) + Nanos(bytes * Nanos(1s).count() / rate_);
    return paid_until_ - now;
  }

 private:
  static constexpr Nanos kCredit = 100ms;  // So a burst that is no longer is not delayed.

  std::uint64_t rate_;
  Nanos paid_until_ = Nanos::min();
};

}  // namespace tidemark::nbd
