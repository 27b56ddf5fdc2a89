// Whether a source node that has been out of touch may believe the witness yet. No I/O.
//
// Meanwhile the other site may have been promoted without the witness, or the witness put back to a
// copy from just before the promotion. If that site reaches the witness, it mends either within a
// lease. So the node waits that long, unless another node of its own site renews, and so has
// waited.
#pragma once

#include "base/rules.h"
#include "witness/tenure.h"

namespace tidemark::witness {

class Probation {
 public:
  void note(const Tenure& tenure, Nanos asked_at, Nanos now) {
    const std::pair counts(tenure.mark().founding(), tenure.renewals());
    if (!asked_at_ || now - *asked_at_ > kLease || !is_evidence(tenure)) {
      began_at_ = now;
      is_over_ = false;
    } else if (counts > counts_ || asked_at - began_at_ >= kLeaseWithDrift) {
      is_over_ = true;
    }
    asked_at_ = asked_at;
    counts_ = counts;
  }
  void waive() { is_over_ = true; }  // The node knows otherwise that its site is the source.
  bool is_over() const { return is_over_ || !rule_holds("a-returning-witness-waits"); }

 private:
  std::optional<Nanos> asked_at_;  // Of the last reading.
  std::pair<std::uint64_t, std::uint64_t> counts_;
  Nanos began_at_{};
  bool is_over_ = false;
};

}  // namespace tidemark::witness
