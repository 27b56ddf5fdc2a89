#include "group/companions.h"

namespace tidemark::group {
namespace {

bool share_a_database(const config::Shard& a, const config::Shard& b) {
  return std::ranges::find_first_of(a.volumes, b.volumes, {}, &config::Volume::database,
                                    &config::Volume::database) != a.volumes.end();
}

}  // namespace

std::set<std::string> companions_of(const config::Config& config, const wire::Epoch& epoch,
                                    const config::Shard& shard) {
  const Placement placement(config, epoch, shard);
  std::vector<const config::Shard*> alike;
  for (const auto& [name, other] : config.shards) {
    if (other.home.at(epoch.source_site()) != shard.home.at(epoch.source_site())) continue;
    const Placement its(config, epoch, other);
    if (its.owner() == placement.owner() && its.lasting_copy() == placement.lasting_copy()) {
      alike.push_back(&other);
    }
  }
  std::set<std::string> names{shard.name};
  for (std::vector<const config::Shard*> unseen{&shard}; !unseen.empty();) {
    const config::Shard& next = *unseen.back();
    unseen.pop_back();
    for (const config::Shard* other : alike) {
      if (share_a_database(next, *other) && names.insert(other->name).second) {
        unseen.push_back(other);
      }
    }
  }
  return names;
}

std::vector<std::string> kin_of(const config::Config& config, const config::Shard& shard,
                                const std::string& database) {
  std::vector<std::string> kin;
  for (const auto& [name, other] : config.shards) {
    const auto count = std::ranges::count(other.volumes, database, &config::Volume::database);
    if (name != shard.name && count > 0) kin.push_back(name);
  }
  return kin;
}

std::vector<std::string> shared_volumes_of(const config::Config& config,
                                           const config::Shard& shard) {
  std::set<std::string_view> own;
  for (const config::Volume& volume : shard.volumes) own.insert(volume.database);
  std::set<std::string_view> shared;
  std::vector<std::string> volumes;
  for (const auto& [name, other] : config.shards) {
    for (const config::Volume& volume : other.volumes) {
      if (name == shard.name || !own.contains(volume.database)) continue;
      shared.insert(volume.database);
      volumes.push_back(volume.database + "/" + volume.name);
    }
  }
  for (const config::Volume& volume : shard.volumes) {
    if (shared.contains(volume.database)) volumes.push_back(volume.database + "/" + volume.name);
  }
  std::ranges::sort(volumes);
  return volumes;
}

}  // namespace tidemark::group
