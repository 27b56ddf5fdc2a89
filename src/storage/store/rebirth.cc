#include "store/rebirth.h"

#include <algorithm>
#include <cerrno>

#include "base/birth.h"
#include "base/rules.h"

namespace tidemark::store {
namespace {

Status set_aside(env::Env env, const std::string& folder, const std::string& name) {
  const std::string from = fmt::format("{}/volumes/{}", folder, name);
  const auto file = env.disk.open(from, env::OpenMode::kExisting);
  if (!file && file.error().code == ENOENT) return {};
  TRY(file);
  const std::string removed = folder + "/removed";
  TRY(env.disk.make_folders(removed));
  const auto taken = env.disk.list(removed);
  TRY(taken);
  std::string to;
  for (int number = 1; to.empty() || std::ranges::binary_search(*taken, to); ++number) {
    to = fmt::format("{}.{}", name, number);
  }
  TRY(env.disk.rename(from, fmt::format("{}/{}", removed, to)));
  env.log.info("volume {} is new: the file of the removed one is now {}/{}", name, removed, to);
  TRY(env.disk.sync_folder(removed));
  return env.disk.sync_folder(folder + "/volumes");
}

// Release 0.1.0 kept no births, so only the files tell what it removed.
Status note_leftovers(env::Disk& disk, const std::string& folder, pb::Superblock& superblock) {
  const auto files = disk.list(folder + "/volumes");
  if (!files && files.error().code == ENOENT) return {};
  TRY(files);
  for (const std::string& name : *files) {
    if (std::ranges::count(superblock.volumes(), name, &pb::Volume::name) > 0) continue;
    (*superblock.mutable_births())[std::to_underlying(volume_id(name))].set_has_left(true);
  }
  return {};
}

}  // namespace

Result<Options> note_births(env::Env env, Options options, pb::Superblock& superblock,
                            const std::function<bool(VolumeId)>& is_unfinished,
                            std::optional<Lsn> head) {
  auto& births = *superblock.mutable_births();
  auto& listed = *superblock.mutable_volumes();
  if (births.empty() && !listed.empty()) TRY(note_leftovers(env.disk, options.folder, superblock));
  for (const pb::Volume& volume : listed) {
    if (std::ranges::count(options.volumes, volume.name(), &VolumeSpec::name) > 0) continue;
    births[std::to_underlying(volume_id(volume.name()))].set_has_left(true);
  }
  for (VolumeSpec& spec : options.volumes) {
    const VolumeId id = volume_id(spec.name);
    pb::Birth& birth = births[std::to_underlying(id)];
    const bool is_listed = std::ranges::count(listed, spec.name, &pb::Volume::name) > 0;
    const std::uint64_t born = is_listed ? known_birth(birth.born()) : birth.born();
    const bool is_reborn =
        (born != 0 && spec.born > born) || (birth.has_left() && spec.born > birth.born());
    const bool gets_new_file =
        is_reborn && spec.path.empty() && rule_holds("set-a-removed-volume-aside");
    const bool is_adopted_anew = is_reborn && !spec.path.empty();
    if (gets_new_file) TRY(set_aside(env, options.folder, spec.name));
    if (is_reborn) {
      birth.set_reborn_as(gets_new_file || is_adopted_anew ? spec.born : 0);
      birth.clear_least_size();
    }
    const auto old = std::ranges::find(listed, spec.name, &pb::Volume::name);
    const bool is_smaller = old != listed.end() && old->size() > spec.size;
    // Only of a file that has been in use all the while are the checksums still true.
    const bool is_in_use = old != listed.end() && !head && !birth.has_left() &&
                           old->path() == spec.path && !is_smaller;
    if (gets_new_file && old != listed.end()) {
      if (is_unfinished(id) && is_smaller) birth.set_least_size(old->size());
      listed.erase(old);
    } else if (is_adopted_anew && old != listed.end() && !is_in_use) {
      if (is_unfinished(id) && rule_holds("void-a-removed-volumes-records")) {
        if (!head) return std::unexpected(Error{"a removed volume has records left", EAGAIN});
        birth.set_void_until(std::to_underlying(*head));
      }
      listed.erase(old);
    }
    birth.set_born(std::max(birth.born(), spec.born));
    birth.clear_has_left();
    spec.size = std::max(spec.size, birth.least_size());
  }
  return options;
}

Status empty_void_records(const pb::Superblock& superblock, std::deque<Record>& records,
                          const Stagings& staging) {
  for (const auto& [id, birth] : superblock.births()) {
    // A later checkpoint has the staging as this leaves it.
    if (birth.void_until() == 0 || birth.void_until() < superblock.checkpoint().lsn()) continue;
    for (Record& record : records) {
      if (record.kind != RecordKind::kNote && record.extent.volume == VolumeId{id} &&
          record.end <= Lsn{birth.void_until()}) {
        record.extent.length = 0;
      }
    }
    // What is not loaded is a standby's, and the new volume's first copy follows it.
    for (const auto& layer : staging) {
      if (layer->is_loaded()) TRY(layer->forget({VolumeId{id}, 0, INT64_MAX}));
    }
  }
  return {};
}

}  // namespace tidemark::store
