// When writes are due: one in each slot of 1/rate, at a random moment of it. The count is thus
// exact, and nothing that the server does can move a slot.
#pragma once

#include <vector>

#include "workload/database.h"
#include "workload/record.h"

namespace tidemark::workload {

class Schedule {
 public:
  // Takes `share` of each phase's rate.
  Schedule(std::vector<Phase> phases, double share, Nanos start, std::uint64_t seed)
      : phases_(std::move(phases)), share_(share), phase_start_(start), random_(seed) {
    advance();
  }

  Nanos due() const { return due_; }  // kNever after the last slot.

  void advance() {
    for (; phase_ < phases_.size(); phase_start_ += phases_[phase_++].duration, slot_ = 0) {
      const Phase& phase = phases_[phase_];
      const double slots = slot_++ + std::uniform_real_distribution()(random_);
      const double rate = phase.writes_per_second * share_;
      if (slots < rate * to_seconds(phase.duration)) {
        due_ = phase_start_ + Nanos(static_cast<std::int64_t>(slots / rate * 1e9));
        return;
      }
    }
    due_ = kNever;
  }

 private:
  std::vector<Phase> phases_;
  double share_;
  Nanos phase_start_;
  Random random_;
  std::size_t phase_ = 0;
  double slot_ = 0;
  Nanos due_{};
};

}  // namespace tidemark::workload
