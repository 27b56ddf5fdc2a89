#include "simulator/lasting.h"

#include <array>

#include "status/outlook.h"

namespace tidemark::simulator {
namespace {

constexpr Load kFittingLoad{
    .chain_gap = 100ms, .longest_chain = 5, .bulk_bytes_per_second = 32 * kKiB};
constexpr Nanos kShortest = 12s;  // Every timeout that passes over a machine has run out by then.
constexpr Nanos kLongest = 45s;
constexpr Nanos kUsualLag = 4s;

// What the faulty machine can no longer do.
enum class Loss { kAll, kSpeed, kEtcd, kOnePeer, kOtherSite };

struct Fault {
  const char* name;
  Loss loss;
  Callback<> (*strike)(Mayhem&, const std::string& node);  // Gives what ends it.
};

std::string site_of(Mayhem& m, const std::string& node) {
  return m.cluster.config().nodes.at(node).site;
}

Callback<> keep_down(Mayhem& m, const std::string& node) {
  m.cluster.hosts().install(node, false);
  return [&m, node] {
    if (!m.cluster.config().nodes.contains(node)) return;
    m.cluster.hosts().install(node, true);
    m.cluster.hosts().start(node);
  };
}

Callback<> kill(Mayhem& m, const std::string& node) {
  m.cluster.machine(node).kill();
  return keep_down(m, node);
}

Callback<> cut_power(Mayhem& m, const std::string& node) {
  m.cluster.machine(node).power_cut();
  return keep_down(m, node);
}

Callback<> pause(Mayhem& m, const std::string& node) {
  m.cluster.machine(node).pause();
  return [&machine = m.cluster.machine(node)] { machine.resume(); };
}

Callback<> starve(Mayhem& m, const std::string& node) {
  m.cluster.machine(node).starve(2ms, m.random.one_of<Nanos>({50ms, 200ms, 500ms}));
  return [&machine = m.cluster.machine(node)] { machine.starve({}, {}); };
}

Callback<> slow_disk(Mayhem& m, const std::string& node) {
  m.cluster.machine(node).timing().disk = m.random.one_of<Nanos>({20ms, 400ms, fake::kHung});
  return [&machine = m.cluster.machine(node)] { machine.timing().disk = {}; };
}

Callback<> fill_disk(Mayhem& m, const std::string& node) {
  fake::Disk& disk = m.cluster.machine(node).disk();
  disk.faults().capacity = disk.bytes_used();
  return [&disk] { disk.faults() = {}; };
}

Callback<> part_from_etcd(Mayhem& m, const std::string& node) {
  fake::EtcdFaults& faults = m.cluster.world().etcd(site_of(m, node)).faults();
  faults.unreachable_from.insert(node);
  return [&faults, node] { faults.unreachable_from.erase(node); };
}

Callback<> part(Mayhem& m, const std::string& node, const std::vector<std::string>& places) {
  for (const std::string& place : places) m.cluster.network().partition(node, place);
  return [&m, node, places] {
    for (const std::string& place : places) m.cluster.network().heal(node, place);
  };
}

std::vector<std::string> peers_of(Mayhem& m, const std::string& node) {
  std::vector<std::string> peers = m.cluster.config().nodes_of(site_of(m, node));
  std::erase(peers, node);
  return peers;
}

Callback<> part_from_its_site(Mayhem& m, const std::string& node) {
  return [one = part(m, node, peers_of(m, node)), other = part_from_etcd(m, node)]() mutable {
    one();
    other();
  };
}

Callback<> part_from_one_peer(Mayhem& m, const std::string& node) {
  const std::vector<std::string> peers = peers_of(m, node);
  return part(m, node, {m.random.pick(peers)});
}

Callback<> part_from_other_site(Mayhem& m, const std::string& node) {
  const std::string site = m.cluster.config().other_site(site_of(m, node));
  return part(m, node, {m.random.chance(0.5) ? site : m.any_node(site)});
}

constexpr auto kFaults = std::to_array<Fault>({
    {"is killed", Loss::kAll, kill},
    {"loses power", Loss::kAll, cut_power},
    {"hangs", Loss::kAll, pause},
    {"is cut off from its site", Loss::kAll, part_from_its_site},
    {"is starved", Loss::kSpeed, starve},
    {"has a slow or hung disk", Loss::kSpeed, slow_disk},
    {"has a full disk", Loss::kSpeed, fill_disk},
    {"loses etcd", Loss::kEtcd, part_from_etcd},
    {"loses one node of its site", Loss::kOnePeer, part_from_one_peer},
    {"loses the other site, or one node of it", Loss::kOtherSite, part_from_other_site},
});

enum class Owed { kNothing, kNewestImage, kWholeImage };

// As docs/guarantees.md promises it.
Owed owed_despite(Mayhem& m, const Fault& fault, const std::string& node) {
  const config::Config& config = m.cluster.config();
  const std::string site = site_of(m, node);
  const std::size_t nodes = config.nodes_of(site).size();
  if (nodes == 1) return Owed::kNothing;
  if (site != m.cluster.source()) {
    const bool needs_no_copy =
        fault.loss == Loss::kEtcd || (fault.loss == Loss::kOnePeer && nodes > 2);
    return config.standby_copies > 1 || needs_no_copy ? Owed::kWholeImage : Owed::kNothing;
  }
  const bool is_mirrored = uses_mirrors(config, site);
  const bool is_needed =
      fault.loss == Loss::kOnePeer ? nodes == 2 : fault.loss == Loss::kAll && !is_mirrored;
  if (!is_needed) return Owed::kWholeImage;
  return config.shards.size() > 1 ? Owed::kNewestImage : Owed::kNothing;
}

Status await_progress(Cluster& cluster, Owed owed) {
  const Nanos began = cluster.world().now();
  Nanos reached = began;  // The last moment that a status has vouched for.
  for (Nanos now = began;; now = cluster.world().now()) {
    cluster.run_for(500ms);
    TRY(cluster.oracle().verdict());
    const status::SiteStatus& status = cluster.fresh_status(cluster.standby());
    const bool takes_newest = owed == Owed::kNewestImage && status.newest;
    const auto lag = takes_newest ? status.newest->lag : status.lag;
    if (lag && (takes_newest ? status.newest->has_image : status.has_image)) {
      reached = std::max(reached, now - *lag);
    }
    if (now - began >= kShortest && now - reached < kUsualLag) return {};
    if (now - reached >= status::kPromisedLag || now - began >= kLongest) {
      return cluster.await(
          fmt::format("the {} image, {} s into a lasting fault, to be under {} s behind",
                      owed == Owed::kWholeImage ? "whole" : "newest", (now - began) / 1s,
                      (now - reached) / 1s),
          [] { return false; }, 0s);
    }
  }
}

}  // namespace

Status await_health(Cluster& cluster) {
  TRY(cluster.catch_up());
  cluster.traffic().start(kFittingLoad);
  cluster.run_for(2s);
  return {};
}

bool uses_mirrors(const config::Config& config, const std::string& site) {
  return config.mirrors == config::Mirrors::kOn ||
         (config.mirrors == config::Mirrors::kAuto && config.nodes_of(site).size() > 2);
}

Status go_on_through_a_lasting_fault(Mayhem& m) {
  const Fault& fault = m.random.pick(kFaults);
  const std::string node = m.any_node();
  const Owed owed = owed_despite(m, fault, node);
  if (owed == Owed::kNothing) return {};
  TRY(await_health(m.cluster));
  m.say(fmt::format("{} {}, for good", node, fault.name));
  Callback<> end = fault.strike(m, node);
  if (const Status went_on = await_progress(m.cluster, owed); !went_on) {
    return fail("{} {}: {}", node, fault.name, went_on.error().message);
  }
  m.undo(m.random.chance(0.5) ? 0h : 1h, std::move(end));
  m.cluster.traffic().start(draw_load(m.random));
  return {};
}

}  // namespace tidemark::simulator
