// Small writes spread evenly over volumes of one size, no two to the same block. Most write zeroes,
// which a node tracks and ships like any other extent, but which take no room in its volumes.
#pragma once

#include <vector>

#include "base/units.h"
#include "workload/exports.h"
#include "workload/link.h"

namespace tidemark::bench {

class Scatter {
 public:
  static constexpr std::uint64_t kBlockBytes = 4 * kKiB;
  static constexpr std::uint64_t kWritesPerData = 100;
  static constexpr std::uint64_t kBatchWrites = 500;

  static Result<Scatter> connect(const workload::Exports& exports, std::uint64_t writes);

  // Puts data under a sample of the zeroes to come, so that losing them would show.
  Status prepare();
  // Sends the batch that begins with write `first`, and waits for all of its replies.
  Status write_batch(std::uint64_t first);
  // Reads all the data and that sample. Gives the number of blocks.
  Result<std::uint64_t> verify();

 private:
  nbd_handle* volume_of(std::uint64_t write) const;
  std::uint64_t offset_of(std::uint64_t write) const;

  std::vector<workload::NbdHandle> volumes_;
  std::uint64_t writes_ = 0;
  std::uint64_t blocks_ = 0;  // Of one volume.
};

}  // namespace tidemark::bench
