// A mark says that its sender found no copy of a block, but the block that it lands on may be the
// last good one: the sender could not tell, or could not ask. So that block is kept first.
#pragma once

#include "store/batch.h"
#include "store/staging.h"

namespace tidemark::store {

// Holds content that only an operator can judge, and that only an operator removes.
std::string disputed_folder(const std::string& shard_folder);
// A sparse image of the volume. It has the last sound data of each block that a mark replaced.
std::string displaced_path(const std::string& shard_folder, const std::string& volume);

// The range of that image. Blocks.
Result<Bytes> read_displaced(env::Disk& disk, const std::string& shard_folder,
                             const std::string& volume, env::Range range);

using Contents = std::map<std::uint64_t, Bytes>;  // By offset.

// Another such image, of the adopted blocks that a catch-up replaced. Most only lacked a write, so
// it is no dispute.
std::string replaced_path(const std::string& shard_folder, const std::string& volume);
// Durably, where that image has none yet. Blocks.
Status keep_replaced(env::Disk& disk, const std::string& shard_folder, const std::string& volume,
                     const Contents& blocks);

// Durably, in such an image. Where that has other data already, in a second beside it. Blocks.
Status keep_every_version(env::Disk& disk, const std::string& path, const Contents& blocks,
                          bool may_replace = false);

// Keeps what the marks of one batch land on, before the batch is applied or staged. Folding would
// drop that wherever it has not reached the volume: in staging, or earlier in the batch.
class DisplacedByBatch {
 public:
  DisplacedByBatch(env::Disk& disk, std::string shard_folder)
      : disk_(disk), folder_(std::move(shard_folder)) {}

  // Durably. Blocks. Does nothing once it has succeeded.
  Status keep(const Batch& batch, const Volumes& volumes, const Stagings& layers);

 private:
  env::Disk& disk_;
  std::string folder_;
  int tries_ = 0;
  bool is_kept_ = false;
};

// The same for the marks among the plan's writes, of what the volume holds. Marks that came in a
// batch may have had a newer version kept, so they replace nothing that is kept.
Status keep_displaced(env::Disk& disk, const std::string& shard_folder, const WritePlan& plan,
                      bool came_in_batch, Volume::Unreadable unreadable);

}  // namespace tidemark::store
