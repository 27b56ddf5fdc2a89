#include "history/disputed.h"

#include <xxhash.h>

#include <cerrno>
#include <charconv>

#include "store/displaced.h"

namespace tidemark::history {
namespace {

Result<std::vector<std::string>> list_disputed(env::Disk& disk, const std::string& shard_folder) {
  auto names = disk.list(store::disputed_folder(shard_folder));
  if (!names && names.error().code == ENOENT) return std::vector<std::string>{};
  return names;
}

// If the file is a copy's version of that volume. The names of volumes and nodes may have dots.
std::optional<std::uint64_t> offset_in(std::string_view file, const std::string& volume) {
  if (!file.starts_with(volume + ".")) return std::nullopt;
  file.remove_prefix(volume.size() + 1);
  std::uint64_t offset = 0;
  std::from_chars(file.data(), file.data() + file.size(), offset);
  const bool is_of_a_copy = file.starts_with(fmt::format("{}.", offset)) &&
                            !file.starts_with(fmt::format("{}.{}.", offset, kBeforeRepair));
  return is_of_a_copy ? std::optional(offset) : std::nullopt;
}

}  // namespace

Status set_aside(env::Disk& disk, const std::string& shard_folder, const Disputed& version) {
  const std::string folder = store::disputed_folder(shard_folder);
  TRY(disk.make_folders(folder));
  const auto file = disk.open(
      fmt::format("{}/{}.{}.{}.{:016x}", folder, version.volume, version.offset, version.holder,
                  XXH3_64bits(version.content.data(), version.content.size())),
      env::OpenMode::kCreate);
  TRY(file);
  TRY((*file)->write(0, version.content));
  TRY((*file)->sync());
  return disk.sync_folder(folder);
}

Result<std::size_t> count_disputed(env::Disk& disk, const std::string& shard_folder) {
  const auto names = list_disputed(disk, shard_folder);
  TRY(names);
  return names->size();
}

Result<std::set<Extent>> disputed_ranges(env::Disk& disk, const std::string& shard_folder,
                                         const std::vector<config::Volume>& volumes) {
  const auto names = list_disputed(disk, shard_folder);
  TRY(names);
  std::set<Extent> ranges;
  for (const std::string& name : *names) {
    for (const config::Volume& volume : volumes) {
      const auto offset = offset_in(name, volume.name);
      if (!offset) continue;
      const auto file = disk.open(fmt::format("{}/{}", store::disputed_folder(shard_folder), name),
                                  env::OpenMode::kExisting);
      TRY(file);
      const auto size = (*file)->size();
      TRY(size);
      if (*size != 0) ranges.insert({volume_id(volume.name), *offset, *size});
    }
  }
  return ranges;
}

}  // namespace tidemark::history
