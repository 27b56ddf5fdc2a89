#include "status/whereabouts.h"

#include <fmt/format.h>

#include <algorithm>

#include "group/placement.h"

namespace tidemark::status {

std::string Whereabouts::describe_handover() const {
  if (is_handing_over)
    return "is being handed over" + (obstacle.empty() ? "" : ", but " + obstacle);
  if (obstacle.empty() && !obstacle_after_a_loss.empty()) {
    return "could be handed over only by `tidemark move`, as " + obstacle_after_a_loss;
  }
  return obstacle.empty() ? "could be handed to " + local_copy + " now"
                          : "could not be handed over now, as " + obstacle;
}

// For a moment both an owner and its stand-in may speak of a copy. Then the worse word counts.
admin::proto::LocalCopy merge_local_copy(
    const std::string& node, const std::vector<const admin::proto::ShardStatus*>& voices) {
  admin::proto::LocalCopy merged;
  for (const admin::proto::ShardStatus* voice : voices) {
    if (voice->local_copy().node() == node) merged.MergeFrom(voice->local_copy());
  }
  if (!merged.node().empty()) return merged;
  merged.set_node(node);
  merged.set_problem("nothing feeds it");
  merged.set_obstacle("nobody serves it or stands in for it");
  return merged;
}

std::map<std::string, Whereabouts> whereabouts_of(const config::Config& config,
                                                  const SiteStatus& status,
                                                  const Answers& answers) {
  std::map<std::string, Whereabouts> all;
  if (status.role != wire::Role::kSource || answers.nodes.empty()) return all;
  for (const auto& [name, shard] : config.shards) {
    Whereabouts& one = all[name];
    one = {.node = group::Placement(config, status.epoch, shard).owner(),
           .home = config::home_of(shard, status.site),
           .is_serving = status.serving_shards.contains(name),
           .obstacle = "it has no local copy"};
    for (const config::Volume& volume : shard.volumes) one.databases.insert(volume.database);
    const auto copy = status.local_copies.find(name);
    if (copy == status.local_copies.end()) continue;
    one.local_copy = copy->second.node();
    one.is_handing_over = copy->second.is_handing_over();
    one.obstacle = copy->second.obstacle();
    one.obstacle_after_a_loss = copy->second.obstacle_after_a_loss();
  }
  for (const auto& [node, answer] : answers.nodes) {
    for (const admin::proto::ShardStatus& shard : answer.shards()) {
      if (!waiting_volumes(config, shard).empty()) all.at(shard.name()).is_serving = false;
    }
  }
  return all;
}

std::set<std::string> waiting_volumes(const config::Config& config,
                                      const admin::proto::ShardStatus& shard) {
  std::set<std::string> waiting;
  for (const std::string& awaited : shard.awaited_shards()) {
    if (!config.shards.contains(awaited) || !config.shards.contains(shard.name())) continue;
    const auto& theirs = config.shards.at(awaited).volumes;
    for (const config::Volume& volume : config.shards.at(shard.name()).volumes) {
      if (std::ranges::count(theirs, volume.database, &config::Volume::database) > 0) {
        waiting.insert(volume.name);
      }
    }
  }
  return waiting;
}

std::set<std::string> parted_volumes(const config::Config& config, const wire::Epoch& epoch) {
  struct Database {
    std::set<std::string> homes, owners, volumes;
  };
  std::map<std::string, Database> databases;
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) {
      Database& database = databases[volume.database];
      database.homes.insert(shard.home.at(config.first_source));
      database.owners.insert(group::Placement(config, epoch, shard).owner());
      database.volumes.insert(volume.name);
    }
  }
  std::set<std::string> parted;
  for (auto& [name, database] : databases) {
    if (database.homes.size() == 1 && database.owners.size() > 1) parted.merge(database.volumes);
  }
  return parted;
}

std::set<std::string> databases_served_by(const config::Config& config,
                                          const admin::proto::NodeStatus& node) {
  std::set<std::string> writable;
  for (const admin::proto::ShardStatus& shard : node.shards()) {
    if (shard.is_absent() || !config.shards.contains(shard.name())) continue;
    std::set<std::string> refused = waiting_volumes(config, shard);
    for (const auto* more :
         {&shard.withheld_volumes(), &shard.missing_volumes(), &shard.half_restored_volumes()}) {
      refused.insert(more->begin(), more->end());
    }
    const bool takes_writes =
        shard.phase() == admin::proto::ShardStatus::SERVING && !shard.holds_writes();
    for (const config::Volume& volume : config.shards.at(shard.name()).volumes) {
      if (takes_writes && !refused.contains(volume.name)) writable.insert(volume.name);
    }
  }
  std::set<std::string> served, unserved;
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) {
      (writable.contains(volume.name) ? served : unserved).insert(volume.database);
    }
  }
  for (const std::string& database : unserved) served.erase(database);
  return served;
}

}  // namespace tidemark::status
