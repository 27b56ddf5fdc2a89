#include "simulator/third_place.h"

#include "simulator/commands.h"
#include "simulator/lasting.h"
#include "wire/pack.h"
#include "witness/tenure_key.h"

namespace tidemark::simulator {
namespace {

constexpr Nanos kPromisedExtra = 10s;  // After `promote_after`.
constexpr std::uint64_t kLastSeedOfTheTests = 200;
constexpr double kMostDriftPpm = 124;
constexpr Load kIdleLoad{.chain_gap = 200ms, .longest_chain = 3, .bulk_bytes_per_second = 0};

fake::Etcd& witness_of(Mayhem& m) { return m.cluster.world().etcd(config::kWitness); }

Nanos patience_of(const Cluster& cluster) {
  return cluster.config().failover.promote_after.value_or(0ns);
}

// Often about as long as it takes a lease to end, or the standby to promote itself.
Nanos any_outage(Mayhem& m) {
  return m.random.chance(0.4) ? m.any_duration()
                              : m.random.between(2s, patience_of(m.cluster) + kPromisedExtra);
}

// --- Faults. Each gives what ends it.

Callback<> cut_from_witness(Mayhem& m, const std::string& place, bool loses_only_answers) {
  m.say(fmt::format("{} {} the witness", place, loses_only_answers ? "does not hear" : "loses"));
  fake::EtcdFaults& faults = witness_of(m).faults();
  std::set<std::string>& places = loses_only_answers ? faults.deaf : faults.unreachable_from;
  places.insert(place);
  return [&m, &places, place] {
    if (places.erase(place) > 0) m.say(place + " has the witness again");
  };
}

Callback<> block_link(Mayhem& m, const std::string& from) {
  const std::string to = m.cluster.config().other_site(from);
  m.say(fmt::format("blocks {} to {}", from, to));
  m.cluster.network().block(from, to);
  return [&m, from, to] {
    m.say(fmt::format("unblocks {} to {}", from, to));
    m.cluster.network().unblock(from, to);
  };
}

Callback<> harm_witness(Mayhem& m) {
  fake::EtcdFaults& faults = witness_of(m).faults();
  const std::uint64_t kind = m.random.below(6);
  if (kind > 3)
    return cut_from_witness(m, kind == 4 ? m.any_site() : m.any_node(), m.random.chance(0.3));
  m.say(fmt::format("the witness is {}", std::array{"down", "slow", "flaky", "stale"}.at(kind)));
  if (kind == 0) faults.down = true;
  if (kind == 1) faults.latency.most = m.random.one_of<Nanos>({300ms, 1500ms});
  if (kind == 2) faults.error_chance = 0.3;
  if (kind == 3) witness_of(m).lag_behind();
  return [&m, &faults] {
    m.say("the witness is well");
    faults.down = false;
    faults.latency.most = faults.latency.least + 1ms;
    faults.error_chance = 0;
    witness_of(m).catch_up();
  };
}

// --- Strikes

void upset_witness(Mayhem& m) {
  const Nanos length = any_outage(m);
  m.undo(length, harm_witness(m));
}

void put_witness_back(Mayhem& m) {
  const auto old = m.random.chance(0.3) ? fake::Etcd::Snapshot{} : witness_of(m).snapshot();
  m.later(any_outage(m), [&m, old] {
    m.say(old.entries.empty() ? "the witness is emptied" : "the witness goes back");
    witness_of(m).roll_back(old);
    m.cluster.oracle().referee().note_put_back();
  });
}

// Any of the six ways between them.
void cut_places(Mayhem& m) {
  const Nanos length = any_outage(m);
  auto for_a_while = [&](Callback<> end) {
    m.undo(m.random.chance(0.7) ? length : any_outage(m), std::move(end));
  };
  for (const auto& [site, unused] : m.cluster.config().sites) {
    const double share = site == m.cluster.source() ? 0.5 : 0.2;
    if (m.random.chance(0.6)) for_a_while(block_link(m, site));
    if (m.random.chance(share)) for_a_while(cut_from_witness(m, site, false));
    if (m.random.chance(share)) for_a_while(cut_from_witness(m, site, true));
  }
}

// It may come back to find the link down, and the witness too.
void halt_source(Mayhem& m) {
  if (m.cluster.world().now() < m.next_clock_fault) return;
  const std::string site = m.cluster.source();
  const Nanos length = any_outage(m);
  const std::uint64_t kind = m.random.below(3);
  m.say(fmt::format("{} {}", site, std::array{"loses power", "hangs", "is suspended"}.at(kind)));
  for (const std::string& node : m.cluster.config().nodes_of(site)) {
    fake::Machine& machine = m.cluster.machine(node);
    kind == 0 ? machine.power_cut() : machine.pause();
    if (kind == 0) m.later(length, [&m, node] { m.start_later(node); });
    if (kind == 1) m.undo(length, [&machine] { machine.resume(); });
    if (kind != 2) continue;
    machine.clock().suspend(length);
    m.cluster.world().after(length, [&machine] { machine.resume(); });
    m.next_clock_fault = m.cluster.world().now() + length + 2s;
  }
  if (m.random.chance(0.3)) return;
  for (const auto& [one, unused] : m.cluster.config().sites)
    m.undo(length + 7s, block_link(m, one));
  if (m.random.chance(0.4)) m.undo(length + 5s, cut_from_witness(m, site, false));
}

void drift_boot_clocks(Mayhem& m) {
  for (const auto& [name, node] : m.cluster.config().nodes) {
    m.cluster.machine(name).clock().set_boot_drift_ppm(m.random.one_of({-1, 1}) * kMostDriftPpm);
  }
}

void promote(Mayhem& m) {
  if (!m.may_hand_over()) return;
  m.handover.begin(Handover::Kind::kPromotion);
  m.cluster.console(m.cluster.standby()).pass_over_witness(m.random.chance(0.25));
  step_handover(m);
}

constexpr auto kStrikes = std::to_array<Strike>({
    {"upset-witness", 2, upset_witness},
    {"put-witness-back", 2, put_witness_back},
    {"cut-places", 4, cut_places},
    {"halt-source", 3, halt_source},
    {"drift-boot-clocks", 1, drift_boot_clocks},
    {"promote-with-or-without-witness", 1, promote},
    {"switch-automatic-promotion", 1, switch_automatic_promotion},
});

// --- What a healthy group must get through

Status lose_one_of_two(Mayhem& m) {
  std::vector<Callback<>> ends;
  if (m.random.chance(0.5)) {
    ends.push_back(harm_witness(m));
    if (m.random.chance(0.3)) put_witness_back(m);
  } else {
    const std::string site = m.any_site();
    ends.push_back(block_link(m, site));
    if (m.random.chance(0.7)) ends.push_back(block_link(m, m.cluster.config().other_site(site)));
  }
  m.cluster.run_for(patience_of(m.cluster) + kPromisedExtra);
  for (Callback<>& end : ends) m.undo(m.random.chance(0.5) ? 0h : 1h, std::move(end));
  if (m.cluster.oracle().epoch().number() > 1) return fail("one loss has led to a promotion");
  return {};
}

Status start_on_its_word(Mayhem& m) {
  const std::string site = m.cluster.source();
  for (const auto& [one, unused] : m.cluster.config().sites) m.undo(12s, block_link(m, one));
  for (const std::string& node : m.cluster.config().nodes_of(site))
    m.cluster.machine(node).power_cut();
  m.cluster.hosts().start_the_dead();
  auto is_served = [&](const auto& part) {
    return m.cluster.traffic().client(site, part.first).is_ready();
  };
  return m.cluster.await(
      "the source to start on the witness's word",
      [&] { return std::ranges::all_of(m.cluster.hosts().parts(), is_served); }, 10s);
}

// The standby may promote itself only if the link was down for less than the bound.
void lose_link_and_then_source(Mayhem& m) {
  for (const auto& [site, unused] : m.cluster.config().sites) m.undo(1h, block_link(m, site));
  m.cluster.run_for(m.random.between(0s, 15s));
  for (const std::string& node : m.cluster.config().nodes_of(m.cluster.source())) {
    m.cluster.machine(node).power_cut();
  }
  m.cluster.run_for(patience_of(m.cluster) + kPromisedExtra);
  m.cluster.hosts().start_the_dead();
}

Status try_a_healthy_group(Mayhem& m) {
  TRY(await_health(m.cluster));
  TRY(await_witness(m.cluster));
  if (m.cluster.config().failover.promote_after && m.random.chance(0.4)) {
    lose_link_and_then_source(m);
    return {};
  }
  const bool may_be_promoted_first = m.cluster.config().failover.promote_after.value_or(1h) < 10s;
  return may_be_promoted_first || m.random.chance(0.5) ? lose_one_of_two(m) : start_on_its_word(m);
}

}  // namespace

void fit_third_place(Shape& shape, std::uint64_t seed, const Forced& forced) {
  fake::Random random(~seed);  // Its own, which leaves the seed's other draws as they are.
  const bool is_drawn = seed > kLastSeedOfTheTests && random.chance(0.1);
  const bool is_automatic =
      (is_drawn && random.chance(0.5)) || std::ranges::count(forced, kAutomaticPromotion) > 0;
  shape.has_witness = is_drawn || is_automatic || std::ranges::count(forced, kWitness) > 0;
  if (is_automatic) shape.promote_after = random.one_of({1s, 3s, 5s, 10s});
  if (shape.has_witness) shape.promote_max_lag = random.one_of({5s, 30s});
}

Status await_witness(Cluster& cluster) {
  auto check = [&]() -> Status {
    for (const auto& [site, unused] : cluster.config().sites) {
      cluster.fresh_status(site);
      for (const auto& [node, answer] : cluster.console(site).answers().nodes) {
        auto said = answer.fitness().witness();
        said.clear_is_decider();
        if (answer.fitness().has_witness() && said.ByteSizeLong() == 0) continue;
        return fail("{} says: {}", node, said.ShortDebugString());
      }
    }
    return {};
  };
  Status content;
  const Status awaited =
      cluster.await("the witness to vouch", [&] { return (content = check()).has_value(); });
  if (awaited || content) return awaited;
  return fail("{}\n  {}", awaited.error().message, content.error().message);
}

Status survive_a_lost_site(Cluster& cluster) {
  if (cluster.oracle().epoch().skips_witness()) {
    admin::Desk desk = cluster.desk();
    TRY(cluster.hosts().reload(desk));
  }
  TRY(await_witness(cluster));
  const std::string lost = cluster.source();
  const std::string site = cluster.standby();
  const std::uint64_t kind = cluster.world().random().below(4);
  for (const std::string& node : cluster.config().nodes_of(lost)) {
    cluster.hosts().retire(node);
    if (kind == 0) cluster.machine(node).kill();
    if (kind == 1) cluster.machine(node).power_cut();
    if (kind == 2) cluster.machine(node).pause();
  }
  if (kind == 3) {
    cluster.network().partition(lost, site);
    cluster.world().etcd(config::kWitness).faults().unreachable_from.insert(lost);
  }
  auto is_served = [&](const auto& part) {
    return cluster.traffic().client(site, part.first).is_ready();
  };
  TRY(cluster.await(
      site + " to promote itself",
      [&] { return std::ranges::all_of(cluster.hosts().parts(), is_served); },
      patience_of(cluster) + kPromisedExtra));
  for (const std::string& node : cluster.config().nodes_of(lost)) cluster.machine(node).resume();
  cluster.run_for(500ms);
  return cluster.oracle().verdict();
}

ThirdPlace::ThirdPlace(Mayhem& m) : m_(m) {
  const Nanos one_way = m.random.one_of<Nanos>({1ms, 17ms, 60ms});
  witness_of(m).faults().latency = {one_way, one_way + 1ms};
  m.say(fmt::format("a witness {} ms away; promote_after is {} s, at a lag of {} s", one_way / 1ms,
                    patience_of(m.cluster) / 1s, m.cluster.config().failover.promote_max_lag / 1s));
  witness_of(m).on_write(lifetime_.guard([this](const std::string& key, const env::Entry& entry) {
    if (key == witness::kWitnessKey) on_tenure(entry.value);
  }));
  watch();
}

Status ThirdPlace::join(std::vector<const Strike*>& strikes, bool is_healthy) {
  if (is_healthy && m_.random.chance(0.2)) TRY(try_a_healthy_group(m_));
  std::vector<const Strike*> own;
  for (const Strike& strike : kStrikes) {
    if (strike.weight > 2 || m_.random.chance(0.5)) own.insert(own.end(), strike.weight, &strike);
  }
  for (std::size_t times = strikes.size() / 30 + 1; times > 0; --times) {
    strikes.insert(strikes.end(), own.begin(), own.end());
  }
  strikes_ = strikes;
  ambush_chance_ = m_.random.one_of({0.0, 0.3, 0.6});
  if (m_.random.chance(0.2)) return {};
  m_.cluster.run_for(m_.random.between(0s, 4s));
  m_.cluster.traffic().start(kIdleLoad);
  for (int rounds = m_.random.one_of({1, 2, 4}); rounds > 0; --rounds) {
    do {
      m_.strike(*m_.random.pick(m_.random.chance(0.8) ? own : strikes));
      m_.cluster.run_for(m_.any_duration());
    } while (m_.random.chance(0.5));
    m_.cluster.run_for(m_.random.between(0s, patience_of(m_.cluster) + 6s));
  }
  m_.cluster.traffic().start(draw_load(m_.random));
  return {};
}

void ThirdPlace::on_tenure(const Bytes& value) {
  const auto tenure = wire::unpack<witness::Tenure>(value).value_or(witness::Tenure{});
  const std::array step{tenure.epoch().number(), tenure.refusal(), tenure.announced_until_cut()};
  if (std::exchange(step_, step) == step) return;
  m_.say(fmt::format("the witness holds epoch {}{}{}", step[0], step[1] != 0 ? ", a refusal" : "",
                     step[2] != 0 ? ", an announcement" : ""));
  while (!m_.chores.is_calm() && m_.random.chance(ambush_chance_)) {
    m_.later(m_.any_duration(), [this] { m_.strike(*m_.random.pick(strikes_)); });
  }
}

void ThirdPlace::settle() {
  Cluster& cluster = m_.cluster;
  for (const auto& [site, unused] : cluster.config().sites)
    cluster.console(site).pass_over_witness(false);
  cluster.run_for(std::max(m_.next_clock_fault - cluster.world().now(), 0ns));  // A suspend ends.
  if (!cluster.oracle().referee().has_leases()) return;
  cluster.traffic().start(kIdleLoad);
  // A source that cannot serve is replaced, so the operator first sees whether it does.
  auto is_settled = [&, since = cluster.world().now()] {
    return step_[1] == 0 && cluster.oracle().referee().last_answer(cluster.source()) > since + 2s;
  };
  std::ignore = cluster.await("", is_settled, patience_of(cluster) + 2 * kPromisedExtra);
}

void ThirdPlace::watch() {
  Cluster& cluster = m_.cluster;
  cluster.world().after(10ms, lifetime_.guard([this] { watch(); }));
  for (const auto& [name, node] : cluster.config().nodes) {
    has_true_wall_clocks_ &=
        cluster.machine(name).clock().wall() == cluster.console(node.site).env().clock.wall();
  }
  const wire::Epoch& epoch = cluster.oracle().epoch();
  if (epoch.consents().empty()) return;
  if (std::exchange(known_epoch_, epoch.number()) == epoch.number()) return;
  m_.say(epoch.source_site() + " has promoted itself");
  last_answer_before_ = cluster.oracle().referee().last_answer(cluster.standby());
  cluster.world().after(400ms, lifetime_.guard([this, epoch] { check_recovery_point(epoch); }));
  m_.handover.adopt();
  if (m_.chores.is_calm()) return;
  m_.later(any_outage(m_), [this] {
    if (!m_.handover.is_done()) step_handover(m_);
  });
}

void ThirdPlace::check_recovery_point(const wire::Epoch& epoch) {
  Oracle& oracle = m_.cluster.oracle();
  if (epoch.took_newest()) return oracle.report("a site promoted itself without a whole image");
  const std::optional<Nanos> lost = oracle.first_loss_of(epoch);
  if (!lost) return;
  // The bound counts up to the last renewal.
  if (last_answer_before_ >
      *lost + m_.cluster.config().failover.promote_max_lag + witness::kLease) {
    oracle.report(fmt::format("a site promoted itself without the writes from {:.6f} s to {:.6f} s",
                              to_seconds(*lost), to_seconds(last_answer_before_)));
  }
  const Nanos began =
      m_.cluster.console(epoch.source_site()).env().clock.wall() - m_.cluster.world().now();
  const Nanos claimed = epoch.recovery_point_unix_ms() * 1ms - began;
  if (has_true_wall_clocks_ && claimed > *lost) {
    oracle.report(fmt::format("the recovery point is said to be {:.6f} s, but is {:.6f} s",
                              to_seconds(claimed), to_seconds(*lost)));
  }
}

}  // namespace tidemark::simulator
