#include "node/stored_shards.h"

#include "node/shard_disk.h"
#include "store/superblock.h"
#include "wire/pack.h"

namespace tidemark::node {

StoredShards read_stored_shards(env::Disk& disk, const config::Node& self) {
  StoredShards shards;
  const auto names = disk.list(self.data_dir + "/shards");
  for (const std::string& name : names.value_or(std::vector<std::string>{})) {
    const std::string path = ShardDisk::folder_of(self, name) + "/superblock";
    const auto file = disk.open(path, env::OpenMode::kExisting);
    if (!file) continue;
    auto superblock = store::SuperblockFile(*file, path).peek();
    if (!superblock) continue;
    auto state = wire::unpack<proto::ShardState>(superblock->state());
    if (state && state->has_record()) shards[name] = {std::move(*superblock), std::move(*state)};
  }
  return shards;
}

}  // namespace tidemark::node
