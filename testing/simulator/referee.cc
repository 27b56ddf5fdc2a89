#include "simulator/referee.h"

#include <ranges>

#include "wire/pack.h"
#include "wire/record.h"
#include "witness/tenure_key.h"

namespace tidemark::simulator {
namespace {

constexpr Nanos kWatchInterval = 10ms;
constexpr Nanos kPromisedFence = 5s;
constexpr Nanos kTimeToReconnect = 4s;

witness::Tenure tenure_in(fake::Etcd& etcd, const char* key) {
  return wire::unpack<witness::Tenure>(etcd.get(key).value).value_or(witness::Tenure{});
}

bool refuses(const witness::Tenure& tenure, std::uint64_t epoch) {
  return tenure.epoch().number() == epoch &&
         (tenure.refusal() != 0 || tenure.announced_until_cut() != 0);
}

}  // namespace

Referee::Referee(Hosts& hosts, Callback<const std::string&> report)
    : hosts_(hosts), report_(std::move(report)) {
  if (is_on_) hosts.world().after(0ns, [this] { watch(); });
}

void Referee::note_epoch(const wire::Epoch& epoch) {
  if (!is_on_) return;
  const auto [begun, is_new] = epochs_.try_emplace(epoch.number(), epoch, now());
  begun->second.is_unwitnessed |= epoch.skips_witness();
  if (!is_new) return;
  for (auto& [name, plight] : plights_) {
    if (has_leases()) plight.unleased = now();  // The first has yet to be asked for.
  }
  begun->second.is_exclusive = !epoch.consents().empty() || unbound_at_ < now() - 30s;
  if (!epoch.consents().empty()) check_was_needed(epoch);
}

void Referee::check_was_needed(const wire::Epoch& epoch) {
  const config::Config& config = hosts_.config();
  for (const std::string& node : config.nodes_of(config.other_site(epoch.source_site()))) {
    const Plight& plight = plights_[node];
    // Its last lease may have outlasted its last sign of life.
    const Nanos silence = now() - std::max(plight.answered, 0ns) + witness::kLease;
    if (silence >= config.failover.promote_after.value_or(0ns)) continue;
    report_(fmt::format("{} promoted itself, though {} answered at {:.6f} s", epoch.source_site(),
                        node, to_seconds(plight.answered)));
  }
}

Callback<> Referee::on_success(const std::string& node, const wire::Epoch& epoch) {
  if (!is_on_) return [] {};
  note_epoch(epoch);
  return lifetime_.guard(
      [this, node, epoch = epoch.number(), sent = now(), starts = hosts_.starts(node)] {
        if (hosts_.still_runs(node, starts)) note_success(node, epoch, sent);
      });
}

void Referee::note_success(const std::string& node, std::uint64_t epoch, Nanos sent) {
  Plight& plight = plights_[node];
  // A process can be stopped between its last look at the clock and its answer.
  const Nanos decided = plight.halted + kWatchInterval >= sent ? sent : now();
  plight.answered = std::max(plight.answered, decided);
  for (auto& [number, begun] : epochs_) {
    if (number == epoch && !begun.first_answer) begun.first_answer = now();
    if (number <= epoch || !begun.is_exclusive || begun.is_unwitnessed ||
        decided <= begun.first_answer.value_or(decided)) {
      continue;
    }
    report_(fmt::format("both sites answer: {} in epoch {}, and {} since {:.6f} s", node, epoch,
                        begun.epoch.source_site(), to_seconds(*begun.first_answer)));
  }
}

void Referee::note_put_back() {
  for (auto& [name, plight] : plights_) plight.without_witness = now();
  const auto tenure = tenure_in(hosts_.world().etcd(config::kWitness), witness::kWitnessKey);
  put_back_ = tenure.mark().founding();
}

Nanos Referee::last_answer(const std::string& site) const {
  Nanos last = Nanos::min();
  for (const auto& [node, plight] : plights_) {
    if (hosts_.machine(node).site() == site) last = std::max(last, plight.answered);
  }
  return last;
}

Nanos Referee::unleased_at(const std::string& node) const {
  return plights_.contains(node) ? plights_.at(node).unleased : Nanos::min();
}

bool Referee::is_unwitnessed(std::uint64_t epoch) const {
  return epochs_.contains(epoch) && epochs_.at(epoch).is_unwitnessed;
}

bool Referee::reaches_witness(const std::string& node) const {
  const fake::EtcdFaults& faults = hosts_.world().etcd(config::kWitness).faults();
  auto is_cut_off = [&](const std::string& place) {
    return faults.unreachable_from.contains(place) || faults.deaf.contains(place);
  };
  return !faults.down && faults.error_chance == 0 && faults.latency.most < 100ms &&
         !is_cut_off(node) && !is_cut_off(hosts_.machine(node).site());
}

bool Referee::reaches_standby(const std::string& node) const {
  fake::Network& network = hosts_.world().network();
  const fake::Process self{node, hosts_.machine(node).site()};
  const std::string& site = hosts_.config().other_site(self.site);
  auto is_of_use = [&](const std::string& name) {
    const node::Node* other = hosts_.node(name);
    return other != nullptr && wire::role_of(other->record(), site) == wire::Role::kStandby &&
           !hosts_.is_stopping(name) && !network.is_blocked(self, {name, site}) &&
           !network.is_blocked({name, site}, self);
  };
  return network.between_sites().bytes_per_second == 0 &&
         hosts_.troubled_at(site) < now() - kWatchInterval &&
         std::ranges::all_of(hosts_.config().nodes_of(site), is_of_use);
}

void Referee::follow_witness() {
  Begun& latest = epochs_.rbegin()->second;
  const std::string& source = latest.epoch.source_site();
  fake::World& world = hosts_.world();
  const auto tenure = tenure_in(world.etcd(config::kWitness), witness::kWitnessKey);
  const auto lease =
      tenure_in(world.etcd(hosts_.config().other_site(source)), witness::kStandbyKey);
  is_refused_ = refuses(tenure, latest.epoch.number()) || refuses(lease, latest.epoch.number());
  if (put_back_ && (!witness::is_evidence(tenure) || tenure.mark().founding() != *put_back_)) {
    put_back_.reset();
  }
  is_founded_ = witness::is_evidence(tenure);
  // Only the promoted site can tell it what it has forgotten.
  auto can_tell = [this](const std::string& node) {
    return hosts_.node(node) != nullptr && reaches_witness(node);
  };
  if (put_back_ && tenure.epoch().number() < latest.epoch.number() &&
      std::ranges::none_of(hosts_.config().nodes_of(source), can_tell)) {
    latest.is_unwitnessed = true;
  }
}

void Referee::watch() {
  hosts_.world().after(kWatchInterval, [this] { watch(); });
  follow_witness();
  (hosts_.config().failover.promote_after ? leased_at_ : unbound_at_) = now();
  for (const auto& [name, configured] : hosts_.config().nodes) {
    if (const config::Config* running = hosts_.running_config(name)) {
      (running->failover.promote_after ? leased_at_ : unbound_at_) = now();
    }
    Plight& plight = plights_[name];
    const node::Node* node = hosts_.node(name);
    if (node == nullptr) plight.halted = now();
    const bool is_deposed =
        node != nullptr && node->record().epoch().number() < epochs_.rbegin()->first;
    if (!is_founded_ || !reaches_witness(name)) plight.without_witness = now();
    if (!reaches_standby(name)) plight.without_standby = now();
    const bool lacks_both =
        std::min(plight.without_witness, plight.without_standby) > now() - kTimeToReconnect;
    // A promotion that had its reason may be slow to end.
    const bool is_still_refused =
        is_refused_ && std::max({plight.unleased, hosts_.troubled_at(configured.site),
                                 ordered_at_}) > now() - kTimeToReconnect;
    if (has_leases() && (lacks_both || is_still_refused || is_deposed)) {
      plight.unleased = now();
    }
    check_is_fenced(name);
  }
}

void Referee::check_is_fenced(const std::string& name) {
  const Begun& latest = epochs_.rbegin()->second;
  const node::Node* node = hosts_.node(name);
  const std::string& site = hosts_.machine(name).site();
  if (node == nullptr || !latest.first_answer || site == latest.epoch.source_site() ||
      wire::role_of(node->record(), site) != wire::Role::kSource ||
      node->record().epoch().number() >= latest.epoch.number()) {
    return;
  }
  auto in_touch_since = [this](const std::string& one) {
    return std::max(plights_[one].halted, plights_[one].without_witness);
  };
  const Nanos told = std::ranges::min(hosts_.config().nodes_of(latest.epoch.source_site()) |
                                      std::views::transform(in_touch_since));
  if (now() - std::max({*latest.first_answer, told, in_touch_since(name)}) > kPromisedFence) {
    report_(fmt::format("{} reaches the witness, and is not fenced after 5 s", name));
  }
}

}  // namespace tidemark::simulator
