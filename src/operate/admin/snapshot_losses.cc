#include "admin/snapshot_losses.h"

#include <algorithm>

namespace tidemark::admin {
namespace {

struct Part {  // What one shard has of a snapshot.
  std::string name;
  std::set<VolumeId> volumes;
};
using Parts = std::map<std::pair<std::string, std::uint64_t>, Part>;  // By shard and id.

Parts parts_in(const status::Answers& answers) {
  Parts parts;
  auto note = [&](const proto::ShardStatus& copy) {
    for (const auto* all : {&copy.history().lacking_snapshots(), &copy.history().snapshots()}) {
      for (const proto::History::Snapshot& snapshot : *all) {
        Part& part = parts[{copy.name(), snapshot.id()}];
        part.name = snapshot.name();
        for (const std::uint32_t volume : snapshot.volumes()) part.volumes.insert(VolumeId{volume});
      }
    }
  };
  for (const auto& [node, answer] : answers.nodes) {
    std::ranges::for_each(answer.shards(), note);
    std::ranges::for_each(answer.second_copies(), note);
  }
  return parts;
}

}  // namespace

std::set<std::string> snapshots_ended_by(const config::Config& config, const std::string& site,
                                         const status::Answers& answers,
                                         const std::set<std::string>& removed_volumes) {
  std::map<std::string, std::vector<std::string>> removed;  // By the snapshot's name.
  for (const auto& [key, part] : parts_in(answers)) {
    const std::string& shard = key.first;
    if (part.volumes.empty()) continue;
    if (!config.shards.contains(shard)) {
      removed[part.name].push_back("shard " + shard);
      continue;
    }
    for (const std::string& volume : removed_volumes) {
      if (part.volumes.contains(volume_id(volume))) removed[part.name].push_back(volume);
    }
  }
  std::set<std::string> lines;
  for (const auto& [name, what] : removed) {
    lines.insert(fmt::format("end what snapshot {} of site {} has of {}", name, site,
                             status::name_a_few(what)));
  }
  return lines;
}

}  // namespace tidemark::admin
