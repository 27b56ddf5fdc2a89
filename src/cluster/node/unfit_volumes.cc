#include "node/unfit_volumes.h"

#include <algorithm>
#include <cerrno>
#include <filesystem>

#include "base/rules.h"
#include "node/shard_disk.h"
#include "node/stored_shards.h"

namespace tidemark::node {
namespace {

constexpr std::uint64_t kFitsAnywhere = 1 * kGiB;

// Only a try tells a file system's largest file. Other errors are for the real file to meet.
bool is_too_large(env::Disk& disk, const std::string& probe, std::uint64_t size) {
  const auto file = disk.open(probe, env::OpenMode::kCreate);
  if (!file) return false;
  const Status grown = (*file)->resize(size);
  std::ignore = disk.remove(probe);
  return !grown && grown.error().code == EFBIG;
}

// An adopted path that is missing may yet become a device.
Result<std::uint64_t> size_of_file(env::Disk& disk, const std::string& path, bool is_adopted) {
  const auto file = disk.open(path, env::OpenMode::kExisting);
  if (!file && !is_adopted && file.error().code == ENOENT) return 0;
  TRY(file);
  return (*file)->size();
}

// The file may have been cut short or lost, and is then made again at this size.
std::uint64_t size_in_use(env::Disk& disk, const config::Config* running, const config::Node& self,
                          const UnfitVolume& volume) {
  if (running != nullptr && running->has_copy_on(volume.shard, self)) {
    for (const config::Volume& old : running->shards.at(volume.shard).volumes) {
      if (old.name == volume.name) return old.size;
    }
  }
  StoredShards stored = read_stored_shards(disk, self);
  for (const auto& old : stored[volume.shard].superblock.volumes()) {
    if (old.name() == volume.name) return old.size();
  }
  return 0;
}

}  // namespace

UnfitVolumes find_unfit(env::Disk& disk, const config::Config* running, const config::Config& next,
                        const std::string& node) {
  const config::Node& self = next.nodes.at(node);
  UnfitVolumes found;
  for (const auto& [name, shard] : next.shards) {
    if (!next.has_copy_on(name, self)) continue;
    const std::string folder = ShardDisk::folder_of(self, name);
    for (const config::Volume& volume : shard.volumes) {
      const bool is_adopted = volume.paths.contains(node);
      const std::string path =
          is_adopted ? volume.paths.at(node) : folder + "/volumes/" + volume.name;
      if (volume.size <= kFitsAnywhere || path.starts_with("/dev/")) continue;
      const auto present = size_of_file(disk, path, is_adopted);
      if (!present || *present >= volume.size) continue;
      const std::filesystem::path probe =
          is_adopted ? path + ".size-probe"
                     : (disk.list(folder) ? folder : self.data_dir) + "/size-probe";
      if (!is_adopted) std::ignore = disk.make_folders(self.data_dir);
      if (!is_too_large(disk, probe, volume.size)) continue;
      UnfitVolume unfit{name, volume.name, volume.size};
      const std::uint64_t in_use = size_in_use(disk, running, self, unfit);
      if (in_use >= volume.size) continue;
      unfit.kept_size = in_use != 0 ? in_use : *present;
      unfit.problem = fmt::format("the file system of {} cannot hold a file as large as volume {}",
                                  probe.parent_path().string(), volume.name);
      found.push_back(std::move(unfit));
    }
  }
  return found;
}

config::Config without(const UnfitVolumes& unfit, config::Config config) {
  if (!rule_holds("leave-an-unfit-volume-out")) return config;
  for (const UnfitVolume& one : unfit) {
    auto& volumes = config.shards.at(one.shard).volumes;
    const auto volume = std::ranges::find(volumes, one.name, &config::Volume::name);
    volume->size = one.kept_size;
    if (one.kept_size == 0) volumes.erase(volume);
  }
  return config;
}

void describe_unfit(const UnfitVolumes& unfit, const std::string& site,
                    admin::proto::NodeStatus& status) {
  const bool is_source = status.record().epoch().source_site() == site;
  std::string& problem = *status.mutable_fitness()->mutable_config_problem();
  for (const UnfitVolume& one : unfit) {
    if (problem.empty()) {
      problem = one.problem +
                ": remove the volume, or move it to a device or to XFS and restart the node";
    }
    for (admin::proto::ShardStatus& shard : *status.mutable_shards()) {
      if (shard.name() != one.shard) continue;
      shard.add_pending_volumes(one.name);
      if (one.kept_size != 0) continue;
      shard.add_incomplete_volumes(one.name);
      if (is_source) shard.add_missing_volumes(one.name);
    }
  }
}

}  // namespace tidemark::node
