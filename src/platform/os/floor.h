// The free space that a node leaves on each file system: for etcd, which dies on a full disk, and
// for the small files that a promotion makes. Any thread.
#pragma once

#include <atomic>

#include "env/disk.h"

namespace tidemark::os {

// A sixteenth of the file system, and at most 1 GiB.
std::uint64_t floor_of(std::uint64_t capacity);

// To overwrite a block that is shared with another file, as after `cp` on XFS, takes a new one.
enum class Use : std::uint8_t { kReserve, kWrite };

// Whether all of the range has its space on the disk already.
bool has_blocks(int descriptor, env::Range range, Use use);

// Of one file.
class Floor {
 public:
  // Whether the range may be written or allocated: it has its blocks, or there is room above the
  // floor, or it lies in the first MiB, which is all that a small file has.
  bool admits(int descriptor, env::Range range, Use use);

 private:
  std::atomic<std::int64_t> allowance_ = 0;  // Until the free space is measured again.
};

}  // namespace tidemark::os
