// Dates a moment of the source's clock on the standby's, never too late.
//
// The standby stamps each ack as it sends it, so when the ack arrives the standby's clock shows at
// least that. Time spent in a queue, either way, can then only make a cut look older.
// The best recent stamp is used, so a clock that jumps or stalls misleads for a second at most.
#pragma once

#include <optional>

#include "ship/cut_list.h"
#include "ship/protocol.h"
#include "wire/pack.h"

namespace tidemark::ship {

class PeerClock {
 public:
  void observe(const proto::Moment& stamp, Nanos arrived) {
    const bool keep_old = best_ && best_->stamp.boot_id() == stamp.boot_id() &&
                          arrived - best_->arrived < kOldestSample &&
                          at_least(arrived).boot_ns() > stamp.boot_ns();
    if (!keep_old) best_ = {stamp, arrived};
  }

  // Needs one observation.
  proto::Moment at_least(Nanos local) const {
    const Nanos apart = local - best_->arrived;
    proto::Moment moment = best_->stamp;
    moment.set_boot_ns(moment.boot_ns() + (apart - abs(apart) / kDriftDivisor).count());
    return moment;
  }

 private:
  static constexpr Nanos kOldestSample = 1s;

  struct Sample {
    proto::Moment stamp;
    Nanos arrived{};
  };
  std::optional<Sample> best_;
};

inline proto::DatedCut dated(const cut::CompleteCut& cut, const env::Clock& own,
                             const PeerClock& standby) {
  proto::DatedCut dated;
  *dated.mutable_name() = wire::name_of(cut.cut);
  if (cut.not_before == kUndated) return dated;
  *dated.mutable_at_source() = moment_of(own, cut.not_before);
  *dated.mutable_at_standby() = standby.at_least(cut.not_before);
  return dated;
}

}  // namespace tidemark::ship
