#include "simulator/disaster.h"

#include <ranges>

#include "simulator/held_copy.h"

namespace tidemark::simulator {
namespace {

constexpr int kAttempts = 3;

void destroy_source(Mayhem& m) {
  Hosts& hosts = m.cluster.hosts();
  const std::string site = m.cluster.source();
  m.say("a disaster strikes " + site);
  m.cluster.oracle().expect_handover(true);
  m.chores.abandon();
  for (const auto& [name, unused] : m.cluster.config().sites) m.cluster.console(name).interrupt();
  for (const std::string& machine : hosts.machines_of(site)) {
    hosts.retire(machine);
    hosts.machine(machine).power_cut();
  }
  m.handover.replace_lost_etcd();
  m.heal();
  m.cluster.world().etcd(site).faults().down = true;
}

// A harmed disk excuses nothing while a sound one has the whole image of each part.
bool may_have_lost_its_image(Mayhem& m, const std::string& site) {
  if (!m.has_harmed_disk(site)) return false;
  const Hosts& hosts = m.cluster.hosts();
  const Oracle& oracle = m.cluster.oracle();
  const config::Config config = hosts.held_config(site);
  const Parts parts = parts_of(config);
  return !std::ranges::all_of(std::views::values(parts), [&](const Part& part) {
    auto has_it = [&](const std::string& node) {
      return !hosts.is_harmed(node) &&
             read_held_cut(hosts.machine(node).disk(), folder_of(part.shard), part,
                           oracle.name_of_cut(oracle.whole_cut()));
    };
    return std::ranges::any_of(config.copies_of(config.shards.at(part.shard), site), has_it);
  });
}

Status await_every_part(Mayhem& m, const std::string& site, bool is_excused) {
  Cluster& cluster = m.cluster;
  const status::Coverage& coverage = cluster.console(site).status().coverage;
  auto is_settled = [&](const Part& part) {
    auto may_be_lost = [&](const config::Volume& volume) {
      return cluster.hosts().wounds().may_have_cost(volume.name, {0, volume.size});
    };
    return cluster.traffic().client(site, part.name).is_ready() ||
           part.is_among(coverage.withheld_volumes) || cluster.hosts().was_added(part) ||
           std::ranges::any_of(part.volumes, may_be_lost);
  };
  const auto parts = std::views::values(cluster.hosts().parts());
  for (const Part& part : parts) cluster.traffic().client(site, part.name).come_back();
  cluster.run_for(500ms);  // For the parts that need not serve.
  if (is_excused) return cluster.oracle().verdict();
  return cluster.await("every volume to serve at " + site,
                       [&] { return std::ranges::all_of(parts, is_settled); });
}

// A node that waits for a config says to restart it with the file that it last ran on.
Status await_promotable(Cluster& cluster, const std::string& site, bool has_an_image) {
  auto await = [&] {
    return cluster.await(
        "a promotable standby", [&] { return cluster.fresh_status(site).is_promotable; },
        has_an_image ? 30s : 1s);
  };
  Status is_promotable = await();
  if (is_promotable || !has_an_image) return is_promotable;
  bool has_restarted = false;
  for (const std::string& node : cluster.config().nodes_of(site)) {
    if (!cluster.machine(node).is_running() || cluster.hosts().host(node) != nullptr) continue;
    cluster.hosts().start(node);
    has_restarted = true;
  }
  return has_restarted ? await() : is_promotable;
}

}  // namespace

Status survive_a_disaster(Mayhem& m) {
  Cluster& cluster = m.cluster;
  const std::string site = cluster.standby();
  bool has_an_image = m.handover.is_done() && cluster.oracle().committed_cut() != 0;
  destroy_source(m);
  const bool is_excused = may_have_lost_its_image(m, site);
  has_an_image &= !is_excused;
  for (const std::string& node : cluster.config().nodes_of(site)) {
    if (cluster.hosts().may_fail(node)) cluster.hosts().start(node);
    // One that is half added or half removed must then rule an earlier promotion out.
    has_an_image &= cluster.machine(node).is_running() ||
                    !(m.rolled_back_etcds.contains(site) || m.restarted_etcds.contains(site));
  }
  Console& console = cluster.console(site);
  const Status is_promotable = await_promotable(cluster, site, has_an_image);
  if (has_an_image) TRY(is_promotable);
  // It has not heard that it was deposed, and would take the command for a word that it was not.
  if (console.status().epoch.number() < cluster.oracle().epoch().number())
    return cluster.oracle().verdict();
  std::set<std::string> gone;
  for (int attempt = 1; attempt <= kAttempts; ++attempt) {
    const bool is_last_resort = attempt == kAttempts && !is_promotable;
    console.begin_promotion(
        false, gone, is_last_resort ? admin::Image::kBeforeRejoin : admin::Image::kCommitted);
    TRY(cluster.await("the promotion's end", [&] { return !console.is_busy(); }, 120s));
    if (console.outcome()) return await_every_part(m, site, is_excused);
    if (console.outcome().error().message.contains("add --without-node")) {
      for (const std::string& node : cluster.config().nodes_of(site)) {
        if (!cluster.machine(node).is_running()) gone.insert(node);
      }
    }
    // The program acts on what the nodes hold, and not on a file that awaits its reload.
    if (const config::Config held = cluster.hosts().held_config(site);
        held.nodes_of(site) != cluster.config().nodes_of(site) &&
        console.outcome().error().message.contains("no node that holds the cut")) {
      cluster.edit(held);
    }
    cluster.run_for(1s);
  }
  TRY(cluster.oracle().verdict());
  return is_promotable && !is_excused ? console.outcome() : Status{};
}

}  // namespace tidemark::simulator
