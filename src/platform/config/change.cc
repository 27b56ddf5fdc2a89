#include "config/change.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "base/birth.h"
#include "config/quantity.h"

namespace tidemark::config {
namespace {

struct Placed {
  const Shard* shard = nullptr;
  const Volume* volume = nullptr;
};

std::map<std::string, Placed> volumes_of(const Config& config) {
  std::map<std::string, Placed> all;
  for (const auto& [name, shard] : config.shards) {
    for (const Volume& volume : shard.volumes) all[volume.name] = {&shard, &volume};
  }
  return all;
}

Status compare_volume(const Placed& before, const Placed& after, Change& change) {
  const Volume& volume = *after.volume;
  if (before.shard->name != after.shard->name) {
    return fail("volume {} cannot move from shard {} to {}: add one with another name", volume.name,
                before.shard->name, after.shard->name);
  }
  if (volume.size < before.volume->size) {
    return fail("volume {} has {} and cannot shrink", volume.name,
                format_size(before.volume->size));
  }
  if (volume.database != before.volume->database) {
    change.changes.push_back(
        fmt::format("put volume {} in database {}", volume.name, volume.database));
    change.removals.push_back(fmt::format(
        "stop database {} where it is mapped, to map its volumes anew", before.volume->database));
  }
  return {};
}

Status compare_volumes(const Config& before, const Config& after, Change& change) {
  auto gone = volumes_of(before);
  bool adds_to_a_shard = false;
  for (const auto& [name, placed] : volumes_of(after)) {
    const auto old = gone.extract(name);
    if (old) TRY(compare_volume(old.mapped(), placed, change));
    if (old && old.mapped().volume->size == placed.volume->size) continue;
    adds_to_a_shard |= before.shards.contains(placed.shard->name);
    change.changes.push_back(fmt::format("{} volume {}, {} {}", old ? "grow" : "add", name,
                                         old ? "to" : "of", format_size(placed.volume->size)));
  }
  for (const auto& [name, placed] : gone) {
    change.removes_from_a_shard |= after.shards.contains(placed.shard->name);
    change.removed_volumes.push_back(name);
    change.removals.push_back(
        fmt::format("remove volume {}, of database {}", name, placed.volume->database));
  }
  if (adds_to_a_shard && change.removes_from_a_shard) {
    return fail("it both removes volumes and adds or grows others: make two changes of that");
  }
  return {};
}

void compare_homes(const Config& before, const Config& after, Change& change) {
  for (const auto& [name, shard] : before.shards) {
    if (!after.shards.contains(name)) {
      change.removed_shards.push_back(name);
      continue;
    }
    for (const auto& [site, home] : after.shards.at(name).home) {
      if (home == shard.home.at(site)) continue;
      change.changes.push_back(fmt::format("make {} the home of {} in {}", home, name, site));
    }
  }
}

void compare_history(const History& before, const History& after, Change& change) {
  if (before.window == 0ns) return;
  if (after.window == 0ns) {
    change.removals.emplace_back("delete the standby's history");
  } else if (after.window < before.window) {
    change.removals.push_back(fmt::format("delete the standby's history from before the last {}",
                                          format_duration(after.window)));
  }
  if (after.window != 0ns && after.size < before.size) {
    change.removals.push_back(fmt::format("delete the standby's history beyond {} for each shard",
                                          format_size(after.size)));
  }
}

// A node that comes or goes has one line, and not one for each of its keys.
void compare_settings(const Document& before, const Document& after, Change& change) {
  auto is_of_one_node_only = [&](const std::string& key) {
    if (!key.starts_with("nodes.")) return false;
    const std::string node = key.substr(6, key.rfind('.') - 6);
    return before.config.nodes.contains(node) != after.config.nodes.contains(node);
  };
  for (const auto& [key, value] : after.settings) {
    const auto old = before.settings.find(key);
    if (is_of_one_node_only(key) || (old != before.settings.end() && old->second == value))
      continue;
    change.changes.push_back(fmt::format(
        "set {} to {}{}", key, value, old == before.settings.end() ? "" : ", from " + old->second));
  }
  for (const auto& [key, value] : before.settings) {
    if (is_of_one_node_only(key) || after.settings.contains(key)) continue;
    change.changes.push_back(fmt::format("unset {}, which is {}", key, value));
  }
}

template <typename Map>
void compare_names(std::string_view what, const Map& before, const Map& after, Change& change) {
  for (const auto& [name, unused] : after) {
    if (!before.contains(name)) change.changes.push_back(fmt::format("add {} {}", what, name));
  }
  for (const auto& [name, unused] : before) {
    if (!after.contains(name)) change.removals.push_back(fmt::format("remove {} {}", what, name));
  }
}

template <typename Map>
void keep_addresses(Map& running, Map& next) {
  Map kept;
  for (auto& [name, value] : next) {
    if (auto entry = running.extract(name)) kept.insert(std::move(entry));
    kept[name] = std::move(value);
  }
  next = std::move(kept);
}

}  // namespace

void overwrite(Config& running, Config next) {
  keep_addresses(running.nodes, next.nodes);
  keep_addresses(running.shards, next.shards);
  running = std::move(next);
}

Result<Change> find_change(const Document& before, const Document& after) {
  const Config& old = before.config;
  const Config& next = after.config;
  if (old.group != next.group || old.first_source != next.first_source ||
      !std::ranges::equal(std::views::keys(old.sites), std::views::keys(next.sites))) {
    return fail("a group's name, first_source and the names of its sites never change");
  }
  for (const auto& [name, node] : old.nodes) {
    if (!next.nodes.contains(name) || next.nodes.at(name).site == node.site) continue;
    return fail("node {} cannot move to another site: add one with another name", name);
  }
  Change change;
  compare_names("node", old.nodes, next.nodes, change);
  compare_names("shard", old.shards, next.shards, change);
  TRY(compare_volumes(old, next, change));
  compare_homes(old, next, change);
  compare_history(old.history, next.history, change);
  compare_settings(before, after, change);
  return change;
}

void keep_own_part(Config& config, const Config& own, const std::string& node) {
  config.tls_dir = own.tls_dir;
  if (!config.nodes.contains(node)) return;
  config.replicate = own.replicate;
  Node& entry = config.nodes.at(node);
  Node kept = own.nodes.at(node);
  // All nodes must agree on these.
  kept.site = entry.site;
  kept.rack = entry.rack;
  entry = std::move(kept);
}

bool has_same_own_part(const Config& a, const Config& b, const std::string& node) {
  auto own_part = [&](const Config& config) {
    const Node& self = config.nodes.at(node);
    return std::tuple(config.replicate, self.address, self.data_dir, self.nbd_socket,
                      self.nbd_address, self.nbds_address, self.http_address);
  };
  return own_part(a) == own_part(b);
}

bool has_same_volumes(const Shard& a, const Shard& b) {
  auto parts = [](const Volume& volume) {
    return std::tuple(volume.name, volume.size, volume.database, volume.paths,
                      known_birth(volume.born));
  };
  return std::ranges::equal(a.volumes, b.volumes, {}, parts, parts);
}

}  // namespace tidemark::config
