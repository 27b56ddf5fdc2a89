#include "node/local_copies.h"

#include <algorithm>

#include "config/quantity.h"
#include "group/placement.h"
#include "node/found_data.h"
#include "node/layouts.h"
#include "node/shard_disk.h"

namespace tidemark::node {
namespace {

// By node.
std::map<std::string, std::vector<const config::Shard*>> new_copies(const config::Config& running,
                                                                    const config::Config& next,
                                                                    const wire::Epoch& epoch) {
  std::map<std::string, std::vector<const config::Shard*>> copies;
  for (const auto& [name, shard] : next.shards) {
    const std::string node = group::Placement(next, epoch, shard).lasting_copy();
    const bool is_there =
        running.shards.contains(name) &&
        group::Placement(running, epoch, running.shards.at(name)).lasting_copy() == node;
    if (!node.empty() && !is_there) copies[node].push_back(&shard);
  }
  return copies;
}

// A volume that is added to a shard, with a path on a source node that does not serve that.
struct FarFile {
  const config::Shard& shard;
  const config::Volume& volume;
  std::string node;
  std::string owner;
  bool is_on_home = false;
};

std::vector<FarFile> far_files(const config::Config& running, const config::Config& next,
                               const wire::Epoch& epoch) {
  std::vector<FarFile> files;
  for (const auto& [name, shard] : next.shards) {
    if (!running.shards.contains(name)) continue;
    const group::Placement placement(next, epoch, shard);
    for (const std::string& node : placement.local_copies()) {
      const bool is_home = node == shard.home.at(epoch.source_site());
      if (!running.nodes.contains(node) || (!is_home && node != placement.lasting_copy())) continue;
      for (const config::Volume& volume : shard.volumes) {
        if (volume.paths.contains(node) &&
            configured_as(running.shards.at(name), volume.name) == nullptr) {
          files.push_back({shard, volume, node, placement.owner(), is_home});
        }
      }
    }
  }
  return files;
}

// The owner's file decides what a new volume holds.
Status check_far_file(env::Disk& disk, const config::Node& self, const wire::Epoch& epoch,
                      const FarFile& file) {
  const bool would_wait = file.is_on_home && !file.volume.paths.contains(file.owner) &&
                          wire::owner_number(epoch, file.shard.name) != 0;
  if (would_wait) {
    return fail(
        "volume {} has its file here, but {} serves its shard: run `tidemark move {} --home` first",
        file.volume.name, file.owner, file.shard.name);
  }
  if (!store::holds_data(disk, file.volume.paths.at(self.name))) return {};
  const Status allowed = check_may_overwrite(disk, self, file.volume);
  if (allowed) return {};
  return fail(
      "{} serves shard {}, so to adopt a file, put it there or bring the shard here with `tidemark "
      "move`. {}",
      file.owner, file.shard.name, allowed.error().message);
}

}  // namespace

void add_local_copies(const config::Config& running, const config::Config& next,
                      const wire::Epoch& epoch, group::proto::Changes& changes) {
  if (next.source_copies < running.source_copies) {
    changes.add_removals(
        "stop feeding the local copies; their files stay, for when the site is the standby");
  }
  for (const FarFile& file : far_files(running, next, epoch)) {
    if (!file.is_on_home && file.volume.paths.contains(file.owner)) continue;
    (*changes.mutable_may_have_data())[file.node] = file.volume.name;
  }
  std::uint64_t in_all = 0;
  std::pair<std::uint64_t, std::string> most;
  for (const auto& [node, shards] : new_copies(running, next, epoch)) {
    std::uint64_t bytes = shards.size() * next.journal_size;
    for (const config::Shard* shard : shards) {
      for (const config::Volume& volume : shard->volumes) {
        if (!volume.paths.contains(node)) bytes += volume.size;
      }
    }
    in_all += bytes;
    if (bytes > most.first) most = {bytes, node};
  }
  if (in_all == 0) return;
  changes.add_changes(fmt::format(
      "make local copies in {}, which may take {} of disk, {} of it on {}", epoch.source_site(),
      config::format_size(in_all), config::format_size(most.first), most.second));
}

Status check_new_local_copies(env::Disk& disk, const config::Config& running,
                              const config::Config& next, const wire::Epoch& epoch,
                              const std::string& node) {
  const config::Node& self = running.nodes.at(node);
  for (const FarFile& file : far_files(running, next, epoch)) {
    if (file.node == node) TRY(check_far_file(disk, self, epoch, file));
  }
  auto copies = new_copies(running, next, epoch);
  std::uint64_t journals = 0;
  for (const config::Shard* shard : copies[node]) {
    if (disk.list(ShardDisk::folder_of(self, shard->name))) continue;
    journals += next.journal_size;
    for (const config::Volume& volume : shard->volumes) {
      if (volume.paths.contains(node) && store::holds_data(disk, volume.paths.at(node))) {
        TRY(check_may_overwrite(disk, self, volume));
      }
    }
  }
  if (journals == 0) return {};
  const auto free = disk.free_bytes(self.data_dir);
  TRY(free);
  if (*free >= journals) return {};
  return fail("{} has {} free, and the journals of its local copies alone need {}: add space",
              self.data_dir, config::format_size(*free), config::format_size(journals));
}

}  // namespace tidemark::node
