#include "ship/peer_clock.h"

#include "base/rules.h"

namespace tidemark::ship {
namespace {

constexpr Nanos kOldestSample = 1s;
constexpr Nanos kLeastJump = 500ms;     // A stamp that waited in a queue must seldom pass for one.
constexpr std::size_t kMostJumps = 64;  // Beyond these, the newest is taken to last longer.

}  // namespace

Nanos PeerClock::Sample::least_at(Nanos local) const {
  const Nanos apart = local - arrived;
  return Nanos{stamp.boot_ns()} + apart - abs(apart) / kDriftDivisor;
}

void PeerClock::observe(const proto::Moment& stamp, Nanos arrived) {
  if (best_ && best_->stamp.boot_id() == stamp.boot_id() &&
      arrived - best_->arrived < kOldestSample &&
      best_->least_at(arrived) > Nanos{stamp.boot_ns()}) {
    return;
  }
  best_ = {stamp, arrived};
  const Sample last =
      std::exchange(last_best_.try_emplace(stamp.boot_id(), *best_).first->second, *best_);
  const Nanos drift = 2 * (arrived - last.arrived) / kDriftDivisor;
  if (Nanos{stamp.boot_ns()} - last.least_at(arrived) < kLeastJump + drift) return;
  if (jumps_.size() < kMostJumps) jumps_.push_back({last});
  jumps_.back().noticed_at = arrived;
}

proto::Moment PeerClock::at_least(Nanos local) const {
  Nanos least = best_->least_at(local);
  for (const Jump& jump : jumps_) {
    if (local <= jump.noticed_at && jump.before.stamp.boot_id() == best_->stamp.boot_id() &&
        rule_holds("date-by-the-clock-before-a-freeze")) {
      least = std::min(least, jump.before.least_at(local));
    }
  }
  proto::Moment moment = best_->stamp;
  moment.set_boot_ns(least.count());
  return moment;
}

}  // namespace tidemark::ship
