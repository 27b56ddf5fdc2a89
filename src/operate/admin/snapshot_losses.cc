#include "admin/snapshot_losses.h"

#include <algorithm>

namespace tidemark::admin {
namespace {

struct Part {  // What one shard has of a snapshot.
  std::string name;
  std::set<VolumeId> volumes;
  bool has_copy_that_stays = false;
  bool has_copy_that_goes = false;
};
using Parts = std::map<std::pair<std::string, std::uint64_t>, Part>;  // By shard and id.

Parts parts_in(const config::Config& config, const std::string& site,
               const status::Answers& answers) {
  Parts parts;
  for (const auto& [node, answer] : answers.nodes) {
    for (const proto::ShardStatus& copy : answer.shards()) {
      auto note = [&](const proto::History::Snapshot& snapshot) -> Part& {
        Part& part = parts[{copy.name(), snapshot.id()}];
        part.name = snapshot.name();
        for (const std::uint32_t volume : snapshot.volumes()) part.volumes.insert(VolumeId{volume});
        return part;
      };
      const auto shard = config.shards.find(copy.name());
      const bool stays = shard != config.shards.end() &&
                         std::ranges::count(config.copies_of(shard->second, site), node) > 0;
      for (const auto& snapshot : copy.history().lacking_snapshots()) note(snapshot);
      for (const auto& snapshot : copy.history().snapshots()) {
        Part& part = note(snapshot);
        (stays ? part.has_copy_that_stays : part.has_copy_that_goes) = true;
      }
    }
  }
  return parts;
}

}  // namespace

std::set<std::string> snapshots_ended_by(const config::Config& config, const std::string& site,
                                         const status::Answers& answers,
                                         const std::set<std::string>& removed_volumes,
                                         const std::set<std::string>& moved_shards) {
  std::map<std::string, std::vector<std::string>> removed;  // These two by the snapshot's name.
  std::map<std::string, std::vector<std::string>> given_up;
  for (const auto& [key, part] : parts_in(config, site, answers)) {
    const std::string& shard = key.first;
    if (part.volumes.empty()) continue;
    if (!config.shards.contains(shard)) {
      removed[part.name].push_back("shard " + shard);
      continue;
    }
    for (const std::string& volume : removed_volumes) {
      if (part.volumes.contains(volume_id(volume))) removed[part.name].push_back(volume);
    }
    if (!part.has_copy_that_stays && (part.has_copy_that_goes || moved_shards.contains(shard))) {
      given_up[part.name].push_back(shard);
    }
  }
  std::set<std::string> lines;
  for (const auto& [name, what] : removed) {
    lines.insert(fmt::format("end what snapshot {} of site {} has of {}", name, site,
                             status::name_a_few(what)));
  }
  for (const auto& [name, shards] : given_up) {
    lines.insert(
        fmt::format("end what snapshot {} of site {} has of {}, as no copy that stays has it yet",
                    name, site, status::name_a_few(shards)));
  }
  return lines;
}

}  // namespace tidemark::admin
