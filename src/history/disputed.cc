#include "history/disputed.h"

#include <xxhash.h>

#include <cerrno>

#include "store/displaced.h"

namespace tidemark::history {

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
  const auto names = disk.list(store::disputed_folder(shard_folder));
  if (!names && names.error().code == ENOENT) return 0;
  TRY(names);
  return names->size();
}

}  // namespace tidemark::history
