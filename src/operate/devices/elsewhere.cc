#include "devices/elsewhere.h"

#include "group/placement.h"

namespace tidemark::devices {

std::set<std::string> volumes_served_elsewhere(const config::Config& config,
                                               const status::Answers& site,
                                               const std::string& self) {
  std::set<std::string> volumes;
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
