// An operator edits the config file, and reloads it until that succeeds. Meanwhile nodes may
// restart with the edited file on their hosts, or with an old or a wrong one.
#include <ranges>

#include "group/placement.h"
#include "simulator/commands.h"
#include "simulator/copy_moves.h"
#include "simulator/moves.h"
#include "simulator/old_hosts.h"

namespace tidemark::simulator {
namespace {

using Edit = std::function<void(Chore&, config::Config)>;

void begin_edit(Mayhem& m, const Edit& edit) {
  if (std::exchange(m.is_editing, true)) return;
  m.chores.begin([&m, edit](Chore& chore) {
    edit(chore, m.cluster.config());
    m.is_editing = false;
  });
}

// Other nodes move the second copies. That is refused while one of those serves.
void begin_edit_of_nodes(Mayhem& m, const Edit& edit) {
  auto is_away_from_home = [&](const auto& entry) {
    const std::string& home = entry.second.home.at(m.cluster.source());
    return group::Placement(m.cluster.config(), m.cluster.oracle().epoch(), entry.second).owner() !=
           home;
  };
  if (m.is_editing || !m.handover.is_done() || m.is_rebuilding ||
      std::ranges::any_of(m.cluster.config().shards, is_away_from_home)) {
    return;
  }
  m.is_rebuilding = true;
  begin_edit(m, [&m, edit](Chore& chore, config::Config file) {
    edit(chore, std::move(file));
    m.is_rebuilding = false;
  });
}

void restart(Mayhem& m, const std::string& node) {
  m.cluster.hosts().stop(node);
  m.later(200ms, [&m, node] { m.start_later(node); });
}

void apply(Mayhem& m, Chore& chore, config::Config file) {
  m.cluster.edit(std::move(file));
  for (int restarts = m.random.one_of({0, 0, 0, 1}); restarts > 0; --restarts) {
    chore.sleep(m.random.between(0ms, 200ms));
    restart(m, m.any_node());
  }
  const auto is_run_twice = std::make_shared<bool>(m.random.chance(0.25));
  if (*is_run_twice) {
    m.chores.begin([&m, is_run_twice](Chore& other) {
      other.sleep(m.random.between(0ms, 100ms));
      std::ignore = other.attempt(
          "a second reload", [&m](admin::Desk& desk) { return m.cluster.hosts().reload(desk); });
      *is_run_twice = false;
    });
  }
  reload_until_done(m, chore);
  chore.wait_until([&] { return !*is_run_twice; });
}

std::string new_name(Mayhem& m, const std::string& stem) {
  return fmt::format("{}{}", stem, 10 + m.names_given++);
}

// Each copy's file gets other data.
void prefill(Mayhem& m, const Part& part) {
  for (const auto& [name, node] : m.cluster.config().nodes) {
    fake::Disk& disk = m.cluster.machine(name).disk();
    if (!m.cluster.machine(name).is_running() || disk.faults() != fake::DiskFaults{} ||
        !disk.list(folder_of(part.shard))) {
      continue;
    }
    disk.disarm();
    m.cluster.prefill(name, part, fresh_bytes(m.random, zeroed_image(part).size()));
  }
}

// An etcd that went back may lack its seal. The status then says to start it again.
void start_if_awaited(Mayhem& m, const std::string& node, const std::shared_ptr<bool>& is_removed) {
  m.cluster.world().after(1s, [&m, node, is_removed] {
    if (*is_removed) return;
    Hosts& hosts = m.cluster.hosts();
    const std::string site = m.cluster.source();
    if (m.chores.is_calm() && m.rolled_back_etcds.contains(site) &&
        !hosts.machine(node).is_running() && hosts.held_config(site).nodes.contains(node) &&
        status::causes_of(m.cluster.console(site).status()).contains("start that node again")) {
      m.say("starts " + node + " again");
      hosts.retire(node, false);
      hosts.start(node);
      hosts.retire(node);
    }
    start_if_awaited(m, node, is_removed);
  });
}

void remove_node(Mayhem& m, Chore& chore, const std::string& node, config::Config file) {
  const Parts& parts = m.cluster.hosts().parts();
  m.say("removes " + node);
  m.cluster.hosts().retire(node);
  m.cluster.hosts().stop(node);
  chore.sleep(m.any_duration());
  m.cluster.machine(node).kill();
  chore.sleep(20ms);  // Hosts::troubled_at() must see it while the config still has it.
  const auto is_removed = std::make_shared<bool>(false);
  start_if_awaited(m, node, is_removed);
  apply(m, chore, std::move(file));
  *is_removed = true;
  if (m.cluster.machine(node).is_running()) m.cluster.machine(node).kill();
  if (m.random.chance(0.7)) bring_back_removed_host(m, chore, node, parts);
}

// A new node that etcd told of an epoch from before the promotion withholds its shard.
bool began_in_a_forgotten_epoch(Mayhem& m, const std::string& shard) {
  const std::string site = m.cluster.source();
  return m.cluster.oracle().epoch().number() > 1 && m.rolled_back_etcds.contains(site) &&
         m.cluster.hosts().parts().at(shard).is_among(
             m.cluster.console(site).status().coverage.withheld_volumes);
}

void remove_source_host(Mayhem& m, Chore& chore, config::Config file) {
  const std::string site = m.cluster.source();
  const std::string node = m.any_node(site);
  std::erase_if(file.shards, [&](const auto& entry) { return entry.second.home.at(site) == node; });
  file.nodes.erase(node);
  if (file.shards.empty()) return;
  for (const auto& [name, part] : m.cluster.hosts().parts()) {
    if (!file.shards.contains(part.shard)) chore.stop_clients(name);
  }
  remove_node(m, chore, node, std::move(file));
}

void remove_standby_host(Mayhem& m, Chore& chore, config::Config file) {
  const std::string site = m.cluster.standby();
  const std::string node = m.any_node(site);
  if (file.nodes_of(site).size() == 1 || file.standby_copies == 1) return;
  for (auto& [name, shard] : file.shards) {
    if (shard.home.at(site) == node) shard.home[site] = file.copies_of(shard, site).back();
  }
  file.nodes.erase(node);
  remove_node(m, chore, node, std::move(file));
}

}  // namespace

void reload_until_done(Mayhem& m, Chore& chore) {
  chore.insist("reload", [&](admin::Desk& desk) -> Status {
    const Status reloaded = m.cluster.hosts().reload(desk);
    // A move may have been under way when the edit began.
    if (!reloaded && (reloaded.error().message.contains("has its data on") ||
                      reloaded.error().message.contains("which serves it"))) {
      TRY(move_all_home(m, chore));
    }
    TRY(reloaded);
    for (const auto& [site, unused] : desk.config().sites) {
      const status::SiteStatus status = desk.look(site);
      if (status.state == status::State::kUnreachable || !status.coverage.unknown_members.empty()) {
        return fail("site {} may still wait for a shard that is removed", site);
      }
    }
    // The next edit must start from this one.
    for (const auto& [name, node] : desk.config().nodes) {
      if (!m.cluster.hosts().is_behind_the_file(name)) continue;
      return fail("{} still runs on an older config", name);
    }
    return {};
  });
}

void grow_volume(Mayhem& m) {
  begin_edit(m, [&m](Chore& chore, config::Config file) {
    const Part& part = m.random.pick(m.cluster.hosts().parts()).second;
    auto& volumes = file.shards.at(part.shard).volumes;
    std::ranges::find(volumes, part.volumes.back().name, &config::Volume::name)->size +=
        m.random.one_of({4, 64, 256}) * kKiB;
    m.say("grows " + part.volumes.back().name);
    for (int times = 0; times < 3; ++times) {
      m.later(m.any_duration(), [&m, name = part.name] {
        m.cluster.traffic().client(m.cluster.source(), name).reconnect();
      });
    }
    apply(m, chore, std::move(file));
  });
}

void add_volume(Mayhem& m) {
  begin_edit(m, [&m](Chore& chore, config::Config file) {
    config::Shard& shard = m.random.pick(file.shards).second;
    const std::string name = new_name(m, shard.name + ".extra");
    const std::string database =
        m.random.chance(0.5) ? name : m.random.pick(m.cluster.hosts().parts()).second.database();
    shard.volumes.push_back({name, m.random.one_of({16, 128, 128, 704}) * kKiB, database});
    m.say(fmt::format("adds {} to database {}", name, database));
    if (m.random.chance(0.6)) prefill(m, parts_of(file).at(name));
    apply(m, chore, std::move(file));
  });
}

void remove_volume(Mayhem& m) {
  const Part& part = m.random.pick(m.cluster.hosts().parts()).second;
  if (part.name == part.shard) return;
  begin_edit(m, [&m, &part](Chore& chore, config::Config file) {
    m.say("removes " + part.name);
    chore.stop_clients(part.name);
    std::erase_if(file.shards.at(part.shard).volumes,
                  [&](const config::Volume& volume) { return volume.name == part.name; });
    apply(m, chore, std::move(file));
  });
}

void add_host(Mayhem& m) {
  begin_edit_of_nodes(m, [&m](Chore& chore, config::Config file) {
    config::Shard& shard =
        add_shard(file, {.log_bytes = 8 * kKiB, .data_bytes = 64 * kKiB}, new_name(m, "s"));
    std::vector<std::string> added;
    for (const auto& [site, unused] : file.sites) {
      shard.home[site] = m.any_node(site);
      if (m.random.chance(0.4)) continue;
      // Its name comes last, so by the order of nodes it would get the last one's second copies.
      shard.home[site] = added.emplace_back(new_name(m, site + "-9"));
      add_node(file, site, added.back());
    }
    m.say(
        fmt::format("adds {} on {}", shard.name, fmt::join(std::views::values(shard.home), ", ")));
    const std::string name = shard.name;
    apply(m, chore, std::move(file));
    for (const std::string& node : added) {
      m.cluster.hosts().install(node, true);
      m.cluster.hosts().start(node);
    }
    // Until it has served, an empty disk is as good as its own.
    chore.wait_until([&] {
      return m.cluster.traffic().client(m.cluster.source(), name).is_ready() ||
             (m.chores.is_calm() && began_in_a_forgotten_epoch(m, name));
    });
  });
}

void remove_host(Mayhem& m) {
  if (m.copy_moves > 0 || is_any_copy_moving(m.cluster.config())) return;  // It may be needed.
  begin_edit_of_nodes(m, [&m](Chore& chore, config::Config file) {
    (m.random.chance(0.5) ? remove_source_host : remove_standby_host)(m, chore, std::move(file));
  });
}

// The oracle knows nothing of this file, so it notices any effect.
void misplace_file(Mayhem& m) {
  Hosts& hosts = m.cluster.hosts();
  const std::string node = m.any_node();
  const node::Host* host = hosts.host(node);
  config::Config file = hosts.any_earlier_file(m.random);
  // Until the group has a config, its files are all that it has.
  if (host == nullptr || !group::is_accepted(host->keeper().edition().version()) ||
      !file.nodes.contains(node)) {
    return;
  }
  std::vector<config::Volume>& volumes = m.random.pick(file.shards).second.volumes;
  const int mistake = m.random.one_of({0, 1, 2, 3});
  if (mistake == 1) volumes.back().name += "-typo";
  if (mistake >= 2) {
    const config::Volume taken = volumes.back();
    volumes.pop_back();
    if (mistake == 3) m.random.pick(file.shards).second.volumes.push_back(taken);
  }
  m.say(fmt::format("{} gets {}", node,
                    std::array{"an earlier file", "a typo", "a file that lacks a volume",
                               "a file that moves a volume"}
                        .at(mistake)));
  hosts.give_own_file(node, std::move(file));
  restart(m, node);
}

void change_setting(Mayhem& m) {
  begin_edit(m, [&m](Chore& chore, config::Config file) {
    file.cut_period += 1ms;
    if (file.standby_copies == 2) file.source_copies = 3 - file.source_copies;
    apply(m, chore, std::move(file));
  });
}

}  // namespace tidemark::simulator
