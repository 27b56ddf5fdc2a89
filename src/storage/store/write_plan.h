// Turns changes of one volume into writes of whole blocks and of parts of one, each part with the
// checksum that its block will have. Blocks, as it reads and checks the rest of those blocks.
//
// Invariant: no byte that failed its check gets a new checksum. A mark takes its place.
// And no mark replaces the very version of a block that it stands for, readable or not.
#pragma once

#include <deque>
#include <map>

#include "store/image.h"
#include "store/volume.h"

namespace tidemark::store {

class WritePlan {
 public:
  // `changes` are sorted and disjoint, and their data outlives this. Starts the reads that
  // complete() needs.
  WritePlan(std::shared_ptr<Volume> volume, std::span<const Change> changes);

  static void start_reads(Volume& volume, std::span<const Change> changes);

  Status complete(Volume::Unreadable unreadable);
  Volume& volume() const { return *volume_; }
  const std::vector<BlockWrite>& writes() const { return writes_; }  // In order, once complete.

 private:
  void add(const Change& change);
  Status spare_named_blocks(BlockWrite write, Volume::Unreadable unreadable);
  Status add_sparing_unreadable(const BlockWrite& write);
  Status complete_block(std::uint64_t block, std::span<const Change> parts,
                        Volume::Unreadable unreadable);

  std::shared_ptr<Volume> volume_;
  std::uint64_t size_;
  std::vector<BlockWrite> writes_;
  std::map<std::uint64_t, std::vector<Change>> parts_;  // By block.
  std::deque<Bytes> buffers_;
};

}  // namespace tidemark::store
