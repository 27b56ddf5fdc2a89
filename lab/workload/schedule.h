// When writes are due. Nothing that the server does can move them.
//
// An even load has one in each slot of 1/rate, at a random moment of it, so its count is exact. A
// bursty one has Poisson arrivals, and a surge at the end of each 5 s; its mean rate is the same.
#pragma once

#include <cmath>
#include <vector>

#include "workload/database.h"
#include "workload/record.h"

namespace tidemark::workload {

class Schedule {
 public:
  // Takes `share` of each phase's rate.
  Schedule(std::vector<Phase> phases, bool is_bursty, double share, Nanos start, std::uint64_t seed)
      : phases_(std::move(phases)),
        is_bursty_(is_bursty),
        share_(share),
        phase_start_(start),
        random_(seed) {
    advance();
  }

  Nanos due() const { return due_; }  // kNever after the last.

  void advance() {
    for (; phase_ < phases_.size(); phase_start_ += phases_[phase_++].duration, slot_ = 0) {
      const Phase& phase = phases_[phase_];
      const double slots = is_bursty_ ? slot_ += std::exponential_distribution()(random_)
                                      : slot_++ + std::uniform_real_distribution()(random_);
      const double even = slots / (phase.writes_per_second * share_);
      const double seconds = is_bursty_ ? with_surges(even) : even;
      if (seconds < to_seconds(phase.duration)) {
        due_ = phase_start_ + Nanos(static_cast<std::int64_t>(seconds * 1e9));
        return;
      }
    }
    due_ = kNever;
  }

 private:
  static double with_surges(double seconds) {
    constexpr double kPeriod = 5;
    constexpr double kSurge = 0.25;
    constexpr double kSurgeRate = 1.5;
    constexpr double kCalmRate = (kPeriod - kSurge * kSurgeRate) / (kPeriod - kSurge);
    const double within = std::fmod(seconds, kPeriod);
    return seconds - within +
           std::min(within / kCalmRate, kPeriod - (kPeriod - within) / kSurgeRate);
  }

  std::vector<Phase> phases_;
  bool is_bursty_;
  double share_;
  Nanos phase_start_;
  Random random_;
  std::size_t phase_ = 0;
  double slot_ = 0;
  Nanos due_{};
};

}  // namespace tidemark::workload
