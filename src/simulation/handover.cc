#include "simulation/handover.h"

namespace tidemark::simulation {
namespace {

// Those that the status advises a promotion to do without. A sound disk gets no such way out.
std::set<std::string> owners_without_disks(const Console& console, const Hosts& hosts) {
  std::set<std::string> nodes;
  for (const auto& [node, answer] : console.answers().nodes) {
    if (!hosts.config().nodes.contains(node) || !hosts.may_fail(node)) continue;
    for (const auto& shard : answer.shards()) {
      if (shard.problem().contains("--without-node " + node)) nodes.insert(node);
    }
  }
  return nodes;
}

}  // namespace

void Handover::begin(Kind kind) {
  kind_ = kind;
  site_ = cluster_.target();
  is_begun_ = true;
  is_promoting_ = false;
  cluster_.oracle().expect_handover(true);
  if (has_lost_etcd(site_)) cluster_.world().etcd(site_).faults().down = true;
}

Console& Handover::step() {
  Console& console = cluster_.console(site_);
  if (kind_ == Kind::kSwitchover) {
    console.begin_switchover();
  } else if (!is_promoting_ || !console.outcome()) {
    is_promoting_ = true;
    console.begin_promotion(has_lost_etcd(site_), owners_without_disks(console, cluster_.hosts()));
  } else {
    replace_lost_etcd();
    Console& deposed = cluster_.console(cluster_.target());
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
  const admin::SiteStatus& source = cluster_.console(cluster_.source()).status();
  const admin::SiteStatus& target = cluster_.console(cluster_.target()).status();
  if (source.epoch.number() != epoch || !source.is_serving || target.epoch.number() != epoch ||
      target.role != wire::Role::kTarget || cluster_.console(cluster_.source()).is_busy() ||
      cluster_.console(cluster_.target()).is_busy()) {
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

}  // namespace tidemark::simulation
