#include "simulator/handover.h"

namespace tidemark::simulator {

void Handover::begin(Kind kind) {
  kind_ = kind;
  site_ = cluster_.standby();
  is_begun_ = true;
  is_promoting_ = false;
  cluster_.oracle().expect_handover(true);
  if (has_lost_etcd(site_)) cluster_.world().etcd(site_).faults().down = true;
}

Console& Handover::step() {
  // The old image of the site that was deposed may have been promoted meanwhile.
  if (cluster_.oracle().epoch().number() > settled_epoch_ && site_ != cluster_.source()) {
    site_ = cluster_.source();
    is_promoting_ = false;
  }
  Console& console = cluster_.console(site_);
  if (kind_ == Kind::kSwitchover) {
    console.begin_switchover();
  } else if (!is_promoting_ || !console.outcome()) {
    is_promoting_ = true;
    console.begin_promotion(has_lost_etcd(site_));
  } else {
    replace_lost_etcd();
    Console& deposed = cluster_.console(cluster_.standby());
    deposed.begin_rejoin();
    return deposed;
  }
  return console;
}

void Handover::cancel() {
  if (kind_ != Kind::kSwitchover || is_done()) return;
  cluster_.console(site_).begin_switchover(true);
}

bool Handover::is_done() {
  const std::uint64_t epoch = cluster_.oracle().epoch().number();
  if (epoch == settled_epoch_) return !is_begun_;
  const status::SiteStatus& source = cluster_.console(cluster_.source()).status();
  const status::SiteStatus& standby = cluster_.console(cluster_.standby()).status();
  if (source.epoch.number() != epoch || !source.is_serving || standby.epoch.number() != epoch ||
      standby.role != wire::Role::kStandby || cluster_.console(cluster_.source()).is_busy() ||
      cluster_.console(cluster_.standby()).is_busy()) {
    return false;
  }
  settled_epoch_ = epoch;
  is_begun_ = false;
  cluster_.oracle().expect_handover(false);
  return true;
}

void Handover::replace_lost_etcd() {
  if (!has_lost_etcd(site_)) return;
  kind_ = Kind::kPromotion;
  cluster_.console(site_).env().log.info("brings up a new etcd");
  cluster_.world().etcd(site_).wipe();
  cluster_.world().etcd(site_).faults() = {};
}

}  // namespace tidemark::simulator
