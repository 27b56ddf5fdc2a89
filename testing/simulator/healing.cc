#include "simulator/healing.h"

#include "group/rebuilds.h"
#include "simulator/copy_moves.h"
#include "simulator/lasting.h"
#include "simulator/moves.h"

namespace tidemark::simulator {
namespace {

constexpr Nanos kLongestRebuild = 90s;
constexpr Load kLightLoad{.chain_gap = 50ms, .bulk_bytes_per_second = 64 * kKiB};

std::string any_holder(Mayhem& m, const std::string& site) {
  const config::Config& config = m.cluster.config();
  const std::vector<std::string> members =
      config.copies_of(m.random.pick(config.shards).second, site);
  return m.random.pick(members);
}

// Gives what brings it back.
Callback<> lose(Mayhem& m, const std::string& node) {
  m.say(node + " stays away");
  fake::Machine& machine = m.cluster.machine(node);
  if (m.random.chance(0.25)) {
    machine.pause();
    return [&machine] { machine.resume(); };
  }
  m.random.chance(0.5) ? machine.kill() : machine.power_cut();
  return [&m, &machine, node] {
    if (!machine.is_running()) m.cluster.hosts().start(node);
  };
}

// A handover needs mirrors, and a rebuild a third node.
bool is_healing_owed(Mayhem& m, const std::string& site) {
  const config::Config& config = m.cluster.config();
  if (config.nodes_of(site).size() < 3) return false;
  if (site != m.cluster.source()) return m.handover.is_done();
  return config.source_copies > 1 && uses_mirrors(config, site);
}

bool could_lose_any_host(Cluster& cluster) {
  const status::SiteStatus& status = cluster.console(cluster.source()).status();
  return status.is_serving && std::ranges::all_of(status.local_copies, [](const auto& copy) {
           return copy.second.obstacle().empty() && copy.second.obstacle_after_a_loss().empty();
         });
}

std::string describe_waits(Cluster& cluster, const std::string& site) {
  std::string text;
  for (const auto& [node, answer] : cluster.console(site).answers().nodes) {
    for (const auto& absence : answer.absences()) text += "\n  " + absence.ShortDebugString();
  }
  return text;
}

}  // namespace

void fit_for_healing(Shape& shape, fake::Random& random) {
  shape.rebuild_after = random.one_of({1s, 1s, 2s, 4s});
  shape.standby_copies = 2;
  shape.west_nodes = std::max(shape.west_nodes, random.one_of({3, 3, 4}));
  if (random.chance(0.3)) shape.source_copies = 2;
  if (shape.source_copies == 1) return;
  shape.east_nodes = std::max(shape.east_nodes, random.one_of({3, 4, 4}));
  shape.move_after = std::min<Nanos>(shape.move_after.value_or(5s), 5s);
}

void keep_a_node_away(Mayhem& m) {
  const config::Config& config = m.cluster.config();
  const std::string node =
      any_holder(m, config.source_copies > 1 ? m.any_site() : m.cluster.standby());
  const Nanos time = config.failover.rebuild_after.value_or(0s) + m.random.between(1s, 8s);
  m.undo(time, lose(m, node));
}

Status check_protected_without(Cluster& cluster, const std::string& lost) {
  const config::Config& config = cluster.config();
  const std::string& site = config.nodes.at(lost).site;
  const bool has_a_spare_voter = config.nodes_of(site).size() > 3;
  for (const auto& [name, shard] : config.shards) {
    if (config.has_copy_on(name, config.nodes.at(lost))) return fail("{} has {}", lost, name);
    if (!config::seats_of(shard, site).extra.empty()) return fail("a copy of {} moves", name);
    if (has_a_spare_voter &&
        group::third_voter_in(config, cluster.oracle().epoch(), shard, site) == lost) {
      return fail("{} is the third voter of {}", lost, name);
    }
  }
  const status::SiteStatus& status = cluster.console(site).status();
  if (site != cluster.source()) return status.is_promotable ? Status{} : fail("it has no image");
  for (const auto& [shard, copy] : status.local_copies) {
    std::string why = copy.problem();
    if (why.empty() && has_a_spare_voter) why = copy.obstacle_after_a_loss();
    if (!why.empty() && !why.contains("over and back")) return fail("{}: {}", shard, why);
  }
  return status.is_serving ? Status{} : fail("it does not serve");
}

Status regain_protection(Mayhem& m) {
  Cluster& cluster = m.cluster;
  std::string site = m.any_site();
  if (!is_healing_owed(m, site)) site = cluster.config().other_site(site);
  if (!is_healing_owed(m, site)) return {};
  TRY(await_copy_moves(cluster));
  if (m.handover.is_done()) TRY(cluster.catch_up());
  cluster.traffic().start(kLightLoad);
  cluster.run_for(1s);
  auto has_the_config = [&](const auto& node) {
    const node::Host* host = cluster.hosts().host(node.first);
    return node.second.site != site ||
           (host != nullptr && group::is_accepted(host->keeper().edition().version()));
  };
  if (!std::ranges::all_of(cluster.config().nodes, has_the_config)) return {};
  // Earlier handovers may have begun a rest.
  if (site == cluster.source() &&
      !cluster.await("", [&] { return could_lose_any_host(cluster); }, 10s)) {
    return cluster.oracle().verdict();
  }
  const std::string node = any_holder(m, site);
  Callback<> bring_back = lose(m, node);
  cluster.hosts().install(node, false);
  Status is_protected;
  const Status awaited = cluster.await(
      "full protection without " + node,
      [&] { return (is_protected = check_protected_without(cluster, node)).has_value(); },
      kLongestRebuild);
  TRY(cluster.oracle().verdict());
  if (!awaited) {
    return fail("{}\n  {}{}", awaited.error().message, is_protected.error().message,
                describe_waits(cluster, site));
  }
  if (m.handover.is_done()) TRY(cluster.catch_up());  // The new copies' disks show it.
  cluster.hosts().install(node, true);
  bring_back();
  cluster.traffic().start(draw_load(m.random));
  return {};
}

}  // namespace tidemark::simulator
