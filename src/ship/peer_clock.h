// Dates a moment of the source's clock on the target's, never too late.
//
// The target stamps each ack as it sends it, so when the ack arrives the target's clock shows at
// least that. Time spent in a queue, either way, can then only make a cut look older.
#pragma once

#include <optional>

#include "ship/protocol.h"

namespace tidemark::ship {

class PeerClock {
 public:
  void observe(const proto::Moment& stamp, Nanos arrived) {
    const bool keep_old = best_ && best_->stamp.boot_id() == stamp.boot_id() &&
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
  struct Sample {
    proto::Moment stamp;
    Nanos arrived{};
  };
  std::optional<Sample> best_;
};

}  // namespace tidemark::ship
