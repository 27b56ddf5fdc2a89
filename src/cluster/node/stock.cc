#include "node/stock.h"

#include "node/shard_disk.h"

namespace tidemark::node {
namespace {

constexpr std::uint64_t kMostRuns = 4096;  // Of a file. Shorter ones are rounded up.

// Never less than the file holds.
Result<std::uint64_t> bytes_taken(env::Disk& disk, const std::string& path, std::uint64_t size) {
  const auto file = disk.open(path, env::OpenMode::kExisting);
  TRY(file);
  std::uint64_t taken = 0;
  for (std::uint64_t at = 0; at < size;) {
    const auto run = (*file)->next_data(at);
    TRY(run);
    if (!*run) break;
    const std::uint64_t length = std::max((*run)->length, size / kMostRuns + 1);
    taken += length;
    at = (*run)->offset + length;
  }
  return std::min(taken, size);
}

}  // namespace

group::proto::Stock take_stock(env::Disk& disk, const config::Node& self,
                               const std::vector<config::Shard>& shards) {
  group::proto::Stock stock;
  auto free = disk.free_bytes(self.data_dir + "/shards");  // They may have a disk of their own.
  if (!free) free = disk.free_bytes(self.data_dir);
  if (free) stock.set_free_bytes(*free);
  for (const config::Shard& shard : shards) {
    for (const config::Volume& volume : shard.volumes) {
      const std::string path =
          volume.paths.contains(self.name)
              ? volume.paths.at(self.name)
              : ShardDisk::folder_of(self, shard.name) + "/volumes/" + volume.name;
      (*stock.mutable_bytes_of())[shard.name] += bytes_taken(disk, path, volume.size).value_or(0);
    }
  }
  return stock;
}

}  // namespace tidemark::node
