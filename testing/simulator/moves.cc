#include "simulator/moves.h"

#include <absl/cleanup/cleanup.h>

#include <array>

#include "group/placement.h"
#include "simulator/lasting.h"
#include "wire/owners.h"
#include "wire/pack.h"

namespace tidemark::simulator {
namespace {

using mirror::ShardKey;

constexpr Nanos kPromisedReturn = 7s;
constexpr std::size_t kKeptSnapshots = 10;

group::Placement placement_of(Mayhem& m, const std::string& shard) {
  return {m.cluster.config(), m.cluster.oracle().epoch(), m.cluster.config().shards.at(shard)};
}

std::string any_owner(Mayhem& m) {
  return placement_of(m, m.random.pick(m.cluster.config().shards).first).owner();
}

// --- Ways to lose a host. Each gives what brings it back.

using Loss = Callback<> (*)(Mayhem&, const std::string& node);

Callback<> die(Mayhem& m, const std::string& node) {
  m.random.chance(0.5) ? m.cluster.machine(node).kill() : m.cluster.machine(node).power_cut();
  return [&m, node] {
    if (!m.cluster.machine(node).is_running()) m.cluster.hosts().start(node);
  };
}

Callback<> hang(Mayhem& m, const std::string& node) {
  m.cluster.machine(node).pause();
  return [&m, node] { m.cluster.machine(node).resume(); };
}

Callback<> cut_off(Mayhem& m, const std::string& node) {
  const std::string site = m.cluster.source();
  std::vector<std::string> places = m.cluster.config().nodes_of(site);
  std::erase(places, node);
  if (m.random.chance(0.7)) places.push_back(m.cluster.standby());
  m.say(fmt::format("{} is cut off from etcd and {}", node, fmt::join(places, ", ")));
  for (const std::string& place : places) m.cluster.network().partition(node, place);
  fake::EtcdFaults& etcd = m.cluster.world().etcd(site).faults();
  etcd.unreachable_from.insert(node);
  return [&m, &etcd, node, places] {
    Callback<> first = [&etcd, node] { etcd.unreachable_from.erase(node); };
    Callback<> second = [&m, node, places] {
      for (const std::string& place : places) m.cluster.network().heal(node, place);
    };
    if (m.random.chance(0.3)) std::swap(first, second);
    first();
    m.chores.is_calm() ? second() : m.undo(m.any_duration(), std::move(second));
  };
}

// It can answer none of these, and they fill its journals.
void flood(Mayhem& m, const std::string& node) {
  for (const auto& [name, part] : m.cluster.hosts().parts()) {
    if (placement_of(m, part.shard).owner() != node) continue;
    Client& client = m.cluster.traffic().client(m.cluster.source(), name);
    const std::size_t volume = client.part().volumes.size() - 1;
    const std::uint64_t blocks = client.part().volumes[volume].size / store::kBlockBytes;
    const std::uint64_t length = std::min<std::uint64_t>(blocks, 16) * store::kBlockBytes;
    for (std::uint64_t sent = 0; length > 0 && sent < m.cluster.config().journal_size;
         sent += length) {
      const std::uint64_t first = m.random.below(blocks - length / store::kBlockBytes + 1);
      client.write({volume, first * store::kBlockBytes, length}, false);
    }
  }
}

// It keeps one node of the standby, which the rest of its site often loses. So its shards' copies
// may each have another sender.
Callback<> cut_off_but_from_the_standby(Mayhem& m, const std::string& node) {
  const std::string site = m.cluster.source();
  const std::string kept = m.any_node(m.cluster.standby());
  const bool keeps_all = m.random.chance(0.3);
  const bool has_it_to_itself = m.random.chance(0.6);
  m.say(fmt::format("{} is cut off from its site, but reaches {}{}", node,
                    keeps_all ? "the standby and " : "", kept));
  std::vector<std::pair<std::string, std::string>> cuts;
  for (const auto& [name, other] : m.cluster.config().nodes) {
    if (name == node || name == kept) continue;
    if (other.site == site || !keeps_all) cuts.emplace_back(node, name);
    if (other.site == site && has_it_to_itself) cuts.emplace_back(name, kept);
  }
  fake::Network& network = m.cluster.network();
  for (const auto& [one, other] : cuts) {
    network.partition(one, other);
    if (m.cluster.machine(other).site() != site) network.reset(one, other);
  }
  fake::EtcdFaults& etcd = m.cluster.world().etcd(site).faults();
  etcd.unreachable_from.insert(node);
  m.later(m.random.one_of<Nanos>({0s, 0s, 1500ms}), [&m, node] { flood(m, node); });
  return [&network, &etcd, node, cuts] {
    etcd.unreachable_from.erase(node);
    for (const auto& [one, other] : cuts) network.heal(one, other);
  };
}

Callback<> hang_and_wake_cut_off(Mayhem& m, const std::string& node) {
  return [wake = hang(m, node), connect = cut_off(m, node)]() mutable {
    wake();
    connect();
  };
}

Callback<> hang_disk(Mayhem& m, const std::string& node) {
  m.say(node + " has a hung disk");
  m.cluster.machine(node).timing().disk = fake::kHung;
  m.cluster.network().reset(node);  // A new channel needs the disk, so the node steps aside.
  return [&m, node] { m.cluster.machine(node).timing().disk = {}; };
}

bool is_owner(Mayhem& m, const std::string& node) {
  const Oracle& oracle = m.cluster.oracle();
  return std::ranges::any_of(m.cluster.hosts().parts(), [&](const auto& part) {
    const std::string server = oracle.last_server(oracle.epoch().number(), part.first);
    return server.empty() || server == node;
  });
}

void put_etcd_back(Mayhem& m, std::uint64_t epoch, const fake::Etcd::Snapshot& old) {
  if (epoch != m.cluster.oracle().epoch().number() || !m.handover.is_done()) return;
  roll_etcd_back_to(m, m.cluster.source(), old);
}

// It may find etcd as it left it. If others serve all its shards by then, it may also come back
// with an old disk or an empty one.
Callback<> lose(Mayhem& m, const std::string& node, Loss loss) {
  m.say(node + " is lost");
  return [&m, node, old = m.first_disks[node], epoch = m.cluster.oracle().epoch().number(),
          etcd = m.cluster.world().etcd(m.cluster.source()).snapshot(),
          bring_back = loss(m, node)]() mutable {
    Hosts& hosts = m.cluster.hosts();
    if (m.random.chance(0.3) && m.handover.is_done() && !m.is_rebuilding &&
        m.cluster.oracle().epoch().number() == 1 && !is_owner(m, node)) {
      m.say(node + (old ? " returns with an old disk" : " returns with an empty disk"));
      old ? hosts.restore(node, old) : hosts.wipe(node);
      hosts.start(node);
    }
    if (m.random.chance(0.25)) put_etcd_back(m, epoch, etcd);
    bring_back();
    m.cluster.oracle().ownership().pester(node);
  };
}

// The standby falls behind, or hears nothing at all. Gives what ends that.
Callback<> hamper_link(Mayhem& m) {
  fake::Network& network = m.cluster.network();
  if (m.random.chance(0.6)) {
    m.say("the link is down");
    network.partition("east", "west");
    return [&network] { network.heal("east", "west"); };
  }
  m.say("the link has a backlog");
  fake::LinkConditions& link = network.between_sites();
  link.bytes_per_second = 100 * kKiB;
  if (Client* client = m.cluster.traffic().any_ready_client()) {
    m.cluster.traffic().burst(*client, m.random.one_of({1, 2, 3}) * kMiB);
  }
  return [&link] { link = {link.delay}; };
}

void lose_host(Mayhem& m) {
  if (std::exchange(m.has_lost_host, true) && m.random.chance(0.85)) return;
  const Loss loss =
      m.random.one_of({die, die, hang, cut_off, cut_off_but_from_the_standby,
                       cut_off_but_from_the_standby, hang_and_wake_cut_off, hang_disk});
  Callback<> bring_back = lose(m, any_owner(m), loss);
  m.undo(m.random.between(3s, 12s), [&m, bring_back = std::move(bring_back)]() mutable {
    m.has_lost_host = false;
    bring_back();
  });
}

// The bare order, with none of the command's checks: the nodes must refuse what is not safe.
void order_move(Mayhem& m) {
  const std::string node = any_owner(m);
  const bool takes_all = m.random.chance(0.6);
  admin::proto::Request order;
  for (const auto& [shard, unused] : m.cluster.config().shards) {
    const group::Placement placement = placement_of(m, shard);
    if (takes_all ? placement.owner() != node : m.random.chance(0.5)) continue;
    wire::Owner& next = (*order.mutable_move()->mutable_to())[shard];
    next.set_node(placement.lasting_copy());
    next.set_number(wire::owner_number(m.cluster.oracle().epoch(), shard) + 1);
    m.say(fmt::format("{} to {}", shard, next.node()));
    m.cluster.oracle().ownership().expect_move(shard);
  }
  m.chores.begin([order, site = m.cluster.source()](Chore& chore) {
    std::ignore = chore.attempt("a move's order", [&](admin::Desk& desk) -> Status {
      TRY(desk.order(site, order));
      return {};
    });
  });
}

void move(Mayhem& m) {
  const std::string name = m.random.chance(0.5)
                               ? any_owner(m)
                               : m.random.pick(m.cluster.hosts().parts()).second.database();
  const admin::MoveWish wish{.names = {name}, .is_homeward = m.random.chance(0.3)};
  for (int operators = m.random.one_of({1, 1, 1, 2}); operators > 0; --operators) {
    m.chores.begin([&m, wish](Chore& chore) {
      std::ignore =
          chore.attempt("move", [&](admin::Desk& desk) { return run_move(m, desk, wish); });
    });
  }
}

void move_without_the_standby(Mayhem& m) {
  m.undo(m.random.between(5s, 12s), hamper_link(m));
  m.later(m.random.between(0s, 3s), [&m] { m.random.one_of({lose_host, order_move, move})(m); });
}

bool may_move(Mayhem& m) {
  const status::SiteStatus& status = m.cluster.console(m.cluster.source()).status();
  const bool is_as_good_as_it_gets =
      m.handover.is_done() ? status.state == status::State::kStreaming : status.is_serving;
  return !m.has_lost_host && is_as_good_as_it_gets &&
         std::ranges::all_of(status.local_copies,
                             [](const auto& copy) { return copy.second.obstacle().empty(); });
}

Status await_heirs(Mayhem& m) {
  m.cluster.traffic().start({.chain_gap = 20ms, .bulk_bytes_per_second = 256 * kKiB});
  m.cluster.run_for(1s);
  return m.cluster.await("an heir for every shard", [&m] {
    const auto& copies = m.cluster.console(m.cluster.source()).status().local_copies;
    return may_move(m) && std::ranges::all_of(copies, [](const auto& copy) {
             return copy.second.obstacle_after_a_loss().empty();
           });
  });
}

constexpr auto kStrikes = std::to_array<Strike>({
    {"lose-host", 1, lose_host},
    {"order-move", 1, order_move},
    {"move", 1, move},
    {"move-without-the-standby", 1, move_without_the_standby},
});

}  // namespace

Status run_move(Mayhem& m, admin::Desk& desk, const admin::MoveWish& wish, const Status& stopping) {
  auto plan = admin::plan_move(desk, m.cluster.source(), wish);
  TRY(plan);
  return carry_out(m, desk, *plan, stopping);
}

Status carry_out(Mayhem& m, admin::Desk& desk, admin::MovePlan& plan, const Status& stopping) {
  std::vector<ExpectedMove*> expected;
  for (const admin::Move& move : plan.moves) {
    expected.push_back(&m.cluster.oracle().ownership().expect_move(move.shard));
    expected.back()->parts = nullptr;
  }
  const absl::Cleanup on_end = [&] {
    for (ExpectedMove* move : expected) move->parts = &m.cluster.hosts().parts();
  };
  auto stop_engines = [&](const auto&...) { return stopping; };
  auto on_step = [&](const std::string& step) {
    desk.say(step);
    // An order that one node refused may have halted another's shards, and so may the next.
    if (!step.starts_with("Ordering again")) return;
    for (ExpectedMove* move : expected) move->ended.clear();
  };
  Status moved = admin::carry_out(desk, plan, {on_step, stop_engines});
  for (ExpectedMove* move : expected) {
    move->was_refused = !moved && moved.error().message.starts_with("nothing was moved");
  }
  return moved;
}

void roll_etcd_back_to(Mayhem& m, const std::string& site, const fake::Etcd::Snapshot& old) {
  m.say("etcd goes back");
  m.rolled_back_etcds.insert(site);
  fake::Etcd& etcd = m.cluster.world().etcd(site);
  for (const auto& [shard, unused] : m.cluster.config().shards) {
    const auto key = wire::unpack<ShardKey>(etcd.get(mirror::key_of(shard)).value);
    if (key && key->state() == ShardKey::HANDING_OVER)
      m.cluster.oracle().ownership().expect_move(shard);
  }
  etcd.roll_back(old);
}

Nanos draw_move_after(fake::Random& random) {
  return random.chance(0.25) ? 1s : config::Config{}.failover.move_after.value();
}

void fit_for_moves(Shape& shape, fake::Random& random) {
  shape.source_copies = shape.standby_copies = 2;
  shape.east_nodes = random.one_of({2, 3, 3, 3, 4});
  if (random.chance(0.8)) shape.mirrors = config::Mirrors::kOn;
  shape.is_split = random.chance(0.5);
  shape.move_after = draw_move_after(random);
}

std::span<const Strike> all_moves() { return kStrikes; }

Status survive_a_lost_host(Mayhem& m, Callback<> once_healthy) {
  Cluster& cluster = m.cluster;
  if (!uses_mirrors(cluster.config(), cluster.source())) return {};
  const bool has_a_third = cluster.config().nodes_of(cluster.source()).size() > 2;
  if (!m.handover.is_done() && !has_a_third) return {};
  TRY(m.handover.is_done() ? await_health(cluster) : await_heirs(m));
  once_healthy();
  Callback<> mend_link = [] {};
  // Without a third node, a handover needs the standby.
  const bool keeps_the_standby = has_a_third && m.random.chance(0.4);
  if (has_a_third && !keeps_the_standby && m.handover.is_done() && m.random.chance(0.6)) {
    mend_link = hamper_link(m);
    cluster.run_for(m.random.between(0s, 4s));
  }
  const std::string node = any_owner(m);
  const Loss loss = m.random.one_of({die, hang, hang_and_wake_cut_off});
  Callback<> bring_back = lose(m, node, keeps_the_standby ? cut_off_but_from_the_standby : loss);
  // A client stays connected to an owner that is only cut off.
  auto is_served = [&](const auto& part) {
    return cluster.traffic().client(cluster.source(), part.first).is_ready() &&
           cluster.oracle().last_server(cluster.oracle().epoch().number(), part.first) != node;
  };
  TRY(cluster.await(
      fmt::format("the shards of {} to be served elsewhere", node),
      [&] { return std::ranges::all_of(cluster.hosts().parts(), is_served); }, kPromisedReturn));
  m.undo(m.random.between(0s, 5s), std::move(bring_back));
  m.undo(m.random.between(0s, 8s), std::move(mend_link));
  cluster.traffic().start(draw_load(m.random));
  return {};
}

Status fail_over(Mayhem& m) {
  const std::string old_source = m.cluster.source();
  m.say(old_source + " is lost");
  m.handover.begin(Handover::Kind::kPromotion);
  if (m.random.chance(0.7)) {
    for (const std::string& node : m.cluster.config().nodes_of(old_source)) {
      m.undo(m.random.between(2s, 8s), die(m, node));
    }
  }
  m.handover.step();
  TRY(m.cluster.await_command(m.handover.site()));
  return m.cluster.read_back(m.cluster.source());
}

void move_before_the_rejoin(Mayhem& m, bool with_faults) {
  std::ignore = m.cluster.await("", [&m] { return may_move(m); }, 10s);
  with_faults ? m.random.one_of({lose_host, order_move, move})(m) : order_move(m);
  const wire::Epoch& epoch = m.cluster.oracle().epoch();
  std::ignore = m.cluster.await("", [&] { return !epoch.moves().empty(); }, 7s);
}

Status move_all_home(Mayhem& m, Chore& chore) {
  const config::Config held = m.cluster.hosts().held_config(m.cluster.source());
  admin::Desk desk(m.cluster.console(m.cluster.source()).env(), held, chore.awaiter(),
                   [&m](const std::string& line) { m.say(line); });
  admin::MoveWish wish{.is_homeward = true};
  for (const auto& [shard, unused] : held.shards) {
    if (m.cluster.config().shards.contains(shard)) wish.names.push_back(shard);  // It is to stay.
  }
  return run_move(m, desk, wish);
}

void move_back_and_forth(Mayhem& m) {
  for (int rounds = m.random.one_of({2, 3, 5}); rounds > 0; --rounds) {
    std::ignore = m.cluster.await("", [&m] { return may_move(m); }, 10s);
    m.strike(m.random.pick(kStrikes));
    m.cluster.run_for(m.random.between(500ms, 2s));
  }
}

void cut_an_owner_off(Mayhem& m) {
  m.undo(m.random.between(1s, 9s), cut_off_but_from_the_standby(m, any_owner(m)));
}

void ambush(Mayhem& m, const std::string& node) {
  const bool is_at_source = m.cluster.machine(node).site() == m.cluster.source();
  m.say("an ambush for " + node);
  Callback<> end = m.random.one_of({die, die, hang, is_at_source ? cut_off : die})(m, node);
  m.undo(m.any_duration() * 2, std::move(end));
}

Ambush::Ambush(Mayhem& m) : m_(m) {
  for (const std::string& node : m.cluster.config().nodes_of(m.cluster.source())) {
    if (m.random.chance(0.5)) m.first_disks[node] = m.cluster.machine(node).disk().snapshot();
  }
  for (const auto& [site, unused] : m.cluster.config().sites) {
    auto look = [this, site](const std::string& key, const env::Entry& entry) {
      if (!key.starts_with(mirror::kKeyPrefix)) return;
      on_key(site, key.substr(mirror::key_of("").size()),
             wire::unpack<ShardKey>(entry.value).value_or(ShardKey{}));
    };
    m.cluster.world().etcd(site).on_write(lifetime_.guard(look));
  }
}

void Ambush::arm(std::vector<const Strike*> strikes) {
  strikes_ = std::move(strikes);
  chance_ = m_.random.one_of({0.0, 0.1, 0.3, 0.6});
  if (m_.random.chance(chance_)) m_.later(m_.any_duration(), [this] { roll_back_etcd(); });
}

void Ambush::on_key(const std::string& site, const std::string& shard, const ShardKey& key) {
  auto& snapshots = snapshots_[key.epoch()];
  snapshots.push_back(m_.cluster.world().etcd(site).snapshot());
  if (snapshots.size() > kKeptSnapshots) snapshots.pop_front();
  const bool is_step = std::exchange(states_[shard], key.state()) == ShardKey::HANDING_OVER ||
                       key.state() == ShardKey::HANDING_OVER ||
                       (key.state() == ShardKey::SEALED && key.cause() == ShardKey::MOVE);
  if (!is_step || m_.chores.is_calm()) return;
  while (m_.random.chance(chance_)) {
    m_.later(m_.random.between(0ns, m_.random.one_of<Nanos>({2ms, 30ms, 200ms, 1s})),
             [this, shard] { spring(shard); });
  }
}

void Ambush::spring(const std::string& shard) {
  if (!m_.cluster.config().shards.contains(shard)) return;
  if (m_.random.chance(0.35)) return m_.strike(*m_.random.pick(strikes_));
  if (m_.random.chance(0.3)) return roll_back_etcd();
  const auto holders = m_.cluster.config().copies_of(
      m_.cluster.config().shards.at(shard),
      m_.random.chance(0.8) ? m_.cluster.source() : m_.cluster.standby());
  ambush(m_, m_.random.pick(holders));
}

void Ambush::roll_back_etcd() {
  const std::uint64_t epoch = m_.cluster.oracle().epoch().number();
  if (!snapshots_[epoch].empty()) put_etcd_back(m_, epoch, m_.random.pick(snapshots_[epoch]));
}

}  // namespace tidemark::simulator
