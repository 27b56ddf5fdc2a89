// One member's round trips to its leader and to a candidate, over the same time. No I/O.
#pragma once

#include <optional>
#include <vector>

#include "cut/clock_bound.h"
#include "cut/cut.pb.h"

namespace tidemark::cut {

class Trial {
 public:
  void add_of_leader(const Exchange& exchange);
  // Gives the result once, when there are enough of both.
  std::optional<wire::TrialResult> add_of_candidate(const Exchange& exchange);
  bool lacks_of_leader() const { return !is_over_ && to_leader_.size() < to_candidate_.size(); }
  bool is_over() const { return is_over_; }
  const ClockBound& bound() const { return bound_; }  // Of the candidate's clock.

 private:
  std::vector<Nanos> to_leader_;
  std::vector<Nanos> to_candidate_;
  ClockBound bound_;
  bool is_over_ = false;
};

}  // namespace tidemark::cut
