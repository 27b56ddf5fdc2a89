#include "config/change.h"

#include <xxhash.h>

#include <algorithm>
#include <tuple>

#include "config/address.h"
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

// What a process reads only when it starts.
auto fixed_part(const Config& config, const Node& node) {
  auto text = [](const std::optional<Address>& address) {
    return address ? format_address(*address) : "";
  };
  std::string sites;
  for (const auto& [name, site] : config.sites) {
    sites += name;
    for (const Address& member : site.etcd) sites += " " + text(member);
  }
  return std::tuple(config.group, config.first_source, config.tls_dir, config.replicate, sites,
                    node.site, text(node.address), node.data_dir, node.nbd_socket,
                    text(node.nbd_address), text(node.http_address));
}

Status compare_volume(const Placed& before, const Placed& after, const Config& old_config,
                      const Config& config) {
  const Volume& volume = *after.volume;
  if (before.shard->name != after.shard->name) {
    return fail("volume {} cannot move from shard {} to {}: add one with another name", volume.name,
                before.shard->name, after.shard->name);
  }
  if (volume.size < before.volume->size) {
    return fail("volume {} has {} and cannot shrink", volume.name,
                format_size(before.volume->size));
  }
  for (const auto& [site, unused] : config.sites) {
    const auto holders = config.copies_of(*after.shard, site);
    for (const std::string& node : old_config.copies_of(*before.shard, site)) {
      auto path_in = [&](const Volume& its) {
        return its.paths.contains(node) ? its.paths.at(node) : "";
      };
      if (std::ranges::count(holders, node) == 0 || path_in(volume) == path_in(*before.volume))
        continue;
      return fail("the file of volume {} on {} cannot move while that node runs", volume.name,
                  node);
    }
  }
  return {};
}

Status compare_volumes(const Config& before, const Config& after, Change& change) {
  auto gone = volumes_of(before);
  bool adds_to_a_shard = false;
  for (const auto& [name, placed] : volumes_of(after)) {
    const auto old = gone.extract(name);
    if (old) TRY(compare_volume(old.mapped(), placed, before, after));
    if (old && old.mapped().volume->size == placed.volume->size) continue;
    adds_to_a_shard |= before.shards.contains(placed.shard->name);
    change.additions.push_back(fmt::format("{} volume {}, {} {}", old ? "grow" : "add", name,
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

template <typename Map>
void compare_names(std::string_view what, const Map& before, const Map& after, Change& change) {
  for (const auto& [name, unused] : after) {
    if (!before.contains(name)) change.additions.push_back(fmt::format("add {} {}", what, name));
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

Result<Change> find_change(const Config& before, const Config& after, const std::string& node) {
  if (!after.nodes.contains(node)) return fail("it has no node {}: stop that node instead", node);
  if (fixed_part(before, before.nodes.at(node)) != fixed_part(after, after.nodes.at(node))) {
    return fail(
        "it changes the group, its sites, tls_dir, replication.enabled or the entry of {}, "
        "which are read only when a node starts",
        node);
  }
  Change change;
  compare_names("node", before.nodes, after.nodes, change);
  compare_names("shard", before.shards, after.shards, change);
  TRY(compare_volumes(before, after, change));
  return change;
}

bool has_same_volumes(const Shard& a, const Shard& b) {
  auto parts = [](const Volume& volume) {
    return std::tie(volume.name, volume.size, volume.database, volume.paths);
  };
  return std::ranges::equal(a.volumes, b.volumes, {}, parts, parts);
}

std::uint64_t shape_digest(const Config& config) {
  std::string text = std::to_string(config.target_copies);
  for (const auto& [name, node] : config.nodes) text += fmt::format("\n{} {}", name, node.site);
  for (const auto& [name, placed] : volumes_of(config)) {
    text += fmt::format("\n{} {} {} {}", name, placed.volume->size, placed.volume->database,
                        placed.shard->name);
    for (const auto& [site, home] : placed.shard->home) text += " " + home;
  }
  return XXH64(text.data(), text.size(), 0);
}

}  // namespace tidemark::config
