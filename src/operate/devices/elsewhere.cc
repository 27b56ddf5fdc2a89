#include "devices/elsewhere.h"

#include <algorithm>

#include "group/placement.h"

namespace tidemark::devices {
namespace {

// A node that has only its disk's word may have missed this site's own promotion.
bool has_lost_the_role(const status::Answers& answers, const std::string& site) {
  const std::string& source = answers.highest.epoch().source_site();
  return !source.empty() && source != site &&
         std::ranges::any_of(answers.nodes,
                             [](const auto& node) { return !node.second.has_only_its_disk(); });
}

}  // namespace

std::set<std::string> volumes_served_elsewhere(const config::Config& config,
                                               const status::Answers& site,
                                               const std::string& self) {
  std::set<std::string> volumes;
  if (config.nodes.contains(self) && has_lost_the_role(site, config.nodes.at(self).site)) {
    for (const auto& [name, shard] : config.shards) {
      for (const config::Volume& volume : shard.volumes) volumes.insert(volume.name);
    }
    return volumes;
  }
  for (const auto& [node, status] : site.nodes) {
    for (const admin::proto::ShardStatus& said : status.shards()) {
      const bool takes_writes = said.phase() == admin::proto::ShardStatus::SERVING &&
                                !said.is_absent() && !said.holds_writes();
      if (node == self || !takes_writes || !config.shards.contains(said.name())) continue;
      const config::Shard& shard = config.shards.at(said.name());
      if (group::Placement(config, site.highest.epoch(), shard).owner() != node) continue;
      for (const config::Volume& volume : shard.volumes) volumes.insert(volume.name);
    }
  }
  return volumes;
}

}  // namespace tidemark::devices
