#include "node/stored_shards.h"

#include <cerrno>

#include "node/shard_disk.h"
#include "store/superblock.h"
#include "wire/pack.h"

namespace tidemark::node {
namespace {

// Gives the last of the disk's errors.
Status read_into(StoredShards& shards, env::Disk& disk, const config::Node& self) {
  Status outcome;
  const auto has = [&](const auto& result) {
    const int code = result ? 0 : result.error().code;
    if (code != 0 && code != ENOENT && code != ENOTDIR) outcome = std::unexpected(result.error());
    return result.has_value();
  };
  const auto names = disk.list(self.data_dir + "/shards");
  if (!has(names)) return outcome;
  for (const std::string& name : *names) {
    if (name == "lost+found") continue;  // Of a disk that is mounted there. Only root may read it.
    const std::string path = ShardDisk::folder_of(self, name) + "/superblock";
    const auto file = disk.open(path, env::OpenMode::kExisting);
    if (!has(file)) continue;
    auto superblock = store::SuperblockFile(*file, path).peek();
    if (!has(superblock)) continue;
    auto state = wire::unpack<proto::ShardState>(superblock->state());
    if (state && state->has_record()) shards[name] = {std::move(*superblock), std::move(*state)};
  }
  return outcome;
}

}  // namespace

StoredShards read_stored_shards(env::Disk& disk, const config::Node& self) {
  StoredShards shards;
  std::ignore = read_into(shards, disk, self);
  return shards;
}

Result<StoredShards> read_every_stored_shard(env::Disk& disk, const config::Node& self) {
  StoredShards shards;
  TRY(read_into(shards, disk, self));
  return shards;
}

}  // namespace tidemark::node
