#include "store/volumes.h"

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <set>

#include "store/extent_map.h"
#include "store/latched_file.h"
#include "store/roll_call.h"

namespace tidemark::store {
namespace {

// Writeback starts in steps of this size, so that a checkpoint leaves the device no long queue.
constexpr std::uint64_t kWritebackBytes = 4 * kMiB;

Result<std::shared_ptr<env::File>> open_file(env::Disk& disk, const VolumeSpec& spec,
                                             const std::string& path, bool is_new) {
  // A mistyped path or an absent device must not become an empty volume, and be replicated.
  const bool may_create = is_new && spec.path.empty();
  auto file =
      open_latched(disk, path, may_create ? env::OpenMode::kCreate : env::OpenMode::kExisting);
  if (!file && !is_new && file.error().code == ENOENT) {
    return fail("the file of volume {}, {}, is missing; put it back or rebuild this copy",
                spec.name, path);
  }
  return file;
}

Status fit_known(env::File& file, const VolumeSpec& spec, const std::string& path,
                 std::uint64_t known_size) {
  if (spec.size < known_size) {
    return fail("volume {} has {} bytes and cannot shrink to {}", spec.name, known_size, spec.size);
  }
  const auto size = file.size();
  TRY(size);
  if (*size < known_size) {
    return fail("the file of volume {}, {}, was cut from {} bytes to {}", spec.name, path,
                known_size, *size);
  }
  if (*size < spec.size) TRY(file.resize(spec.size));
  return known_size < spec.size ? file.sync() : Status{};
}

Status fit_new(env::File& file, const VolumeSpec& spec, const std::string& path) {
  const auto size = file.size();
  TRY(size);
  if (*size > spec.size) {
    return fail("{} already has {} bytes, more than the {} of volume {}", path, *size, spec.size,
                spec.name);
  }
  TRY(file.resize(spec.size));
  return file.sync();
}

bool continues(const Change& earlier, const Change& later) {
  return !earlier.data.empty() && !later.data.empty() &&
         earlier.extent.volume == later.extent.volume &&
         earlier.extent.end() == later.extent.offset;
}

}  // namespace

Result<std::shared_ptr<Volumes>> Volumes::open(env::Env env, const Options& options,
                                               pb::Superblock& superblock, const Table& present) {
  env::Disk& disk = env.disk;
  const auto roll_call = RollCall::begin(env, options.folder, superblock);
  TRY(roll_call);
  superblock.clear_volumes();

  auto volumes = std::make_shared<Volumes>();
  std::set<std::string> new_names_in;  // An adopted file may have been made a moment ago, too.
  for (const VolumeSpec& spec : options.volumes) {
    if (spec.path.empty() && spec.name.contains('/')) {
      return fail("volume name {} cannot be a file name", spec.name);
    }
    const std::string path =
        spec.path.empty() ? options.folder + "/volumes/" + spec.name : spec.path;
    const pb::Volume* before = roll_call->known(spec.name);
    if (before == nullptr) {
      const std::string folder = std::filesystem::path(path).parent_path();
      if (new_names_in.insert(folder).second && spec.path.empty()) TRY(disk.make_folders(folder));
    }
    const auto shared = present.find(volume_id(spec.name));
    const bool is_shared = before != nullptr && shared != present.end();
    const auto file =
        is_shared ? shared->second.open->file : open_file(disk, spec, path, before == nullptr);
    TRY(file);
    const auto identity = roll_call->check(spec, path, **file);
    TRY(identity);
    TRY(before == nullptr ? fit_new(**file, spec, path)
                          : fit_known(**file, spec, path, before->size()));
    const auto open = is_shared ? shared->second.open : std::make_shared<OpenFile>(*file);
    if (!volumes->volumes_.emplace(volume_id(spec.name), Volume{spec.size, open}).second) {
      return fail("volume {} has the same id as another of its shard; rename it", spec.name);
    }
    pb::Volume& listed = *superblock.add_volumes();
    listed.set_name(spec.name);
    listed.set_size(spec.size);
    listed.set_path(spec.path);
    listed.set_identity(*identity);
  }
  for (const std::string& folder : new_names_in) {
    // A folder that this user may only pass through cannot be synced, and is not its own.
    const Status synced = disk.sync_folder(folder);
    if (!synced && synced.error().code != EACCES) return std::unexpected(synced.error());
  }
  TRY(roll_call->end());
  return volumes;
}

Volumes::Table Volumes::all_but(const std::set<VolumeId>& left_out) const {
  const std::lock_guard lock(mutex_);
  Table table = volumes_;
  for (const VolumeId id : left_out) table.erase(id);
  return table;
}

void Volumes::become(Volumes& other) {
  const std::lock_guard lock(mutex_);
  for (auto& [id, volume] : other.volumes_) {
    // What was written through the old handle is synced through the new.
    const auto old = volumes_.find(id);
    if (old != volumes_.end() && old->second.open != volume.open) volume.open->is_unsynced = true;
  }
  std::swap(volumes_, other.volumes_);
}

std::optional<std::uint64_t> Volumes::size(VolumeId volume) const {
  const std::lock_guard lock(mutex_);
  const auto found = volumes_.find(volume);
  return found == volumes_.end() ? std::nullopt : std::optional(found->second.size);
}

Result<std::shared_ptr<Volumes::OpenFile>> Volumes::file_of(const Extent& extent) const {
  const std::lock_guard lock(mutex_);
  if (const auto found = volumes_.find(extent.volume); found != volumes_.end()) {
    if (extent.lies_within(found->second.size)) return found->second.open;
  }
  return fail("no volume with id {:08x} has {} bytes at offset {}",
              std::to_underlying(extent.volume), extent.length, extent.offset);
}

Status Volumes::check_holds(const Extent& extent) const {
  TRY(file_of(extent));
  return {};
}

Status Volumes::read(VolumeId volume, std::uint64_t offset, std::span<char> out) {
  const auto open = file_of({volume, offset, out.size()});
  TRY(open);
  return (*open)->file->read(offset, out);
}

bool Volumes::read_cached(VolumeId volume, std::uint64_t offset, std::span<char> out) {
  const auto open = file_of({volume, offset, out.size()});
  return open && (*open)->file->read_cached(offset, out);
}

Result<std::optional<Extent>> Volumes::next_data(const Extent& extent) {
  const auto open = file_of({extent.volume, 0, 0});
  TRY(open);
  if (extent.length == 0) return std::nullopt;
  const auto run = (*open)->file->next_data(extent.offset);
  TRY(run);
  if (!*run || (*run)->offset >= extent.end()) return std::nullopt;
  return intersection({extent.volume, (*run)->offset, (*run)->length}, extent);
}

Status Volumes::apply(std::span<const Change> changes) {
  Bytes joined;
  while (!changes.empty()) {
    std::size_t count = 1;
    while (count < changes.size() && continues(changes[count - 1], changes[count])) ++count;
    Change run = changes.front();
    if (count > 1) {
      joined.clear();
      for (const Change& change : changes.first(count)) joined.append(change.data);
      run.data = joined;
      run.extent.length = joined.size();
    }
    TRY(write(run));
    changes = changes.subspan(count);
  }
  return {};
}

Status Volumes::write(const Change& change) {
  const auto open = file_of(change.extent);
  TRY(open);
  OpenFile& volume = **open;
  volume.is_unsynced = true;
  if (change.data.empty()) return volume.file->zero({change.extent.offset, change.extent.length});
  TRY(volume.file->write(change.extent.offset, change.data));
  volume.dirty_bytes += change.data.size();
  if (volume.dirty_bytes >= kWritebackBytes) {
    volume.dirty_bytes = 0;
    volume.file->start_writeback();
  }
  return {};
}

Status Volumes::sync() {
  for (const auto& [id, volume] : all_but({})) {
    if (volume.open->is_unsynced) TRY(volume.open->file->sync());
  }
  return {};
}

std::vector<std::shared_ptr<env::File>> Volumes::take_unsynced() {
  std::vector<std::shared_ptr<env::File>> files;
  for (const auto& [id, volume] : all_but({})) {
    if (std::exchange(volume.open->is_unsynced, false)) files.push_back(volume.open->file);
  }
  return files;
}

}  // namespace tidemark::store
