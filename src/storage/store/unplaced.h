// Blocks of one volume that hold a mark, and are kept out of their place, since what lies there
// could not be read and may come back. Each is a file, named for its place and its checksum, and
// counts only while that is the checksum expected there. Blocks. Not thread safe.
#pragma once

#include <set>

#include "env/disk.h"
#include "store/block.h"

namespace tidemark::store {

class Unplaced {
 public:
  static Result<Unplaced> open(env::Disk& disk, std::string folder);

  // A whole block. None if there is no such, or it is damaged.
  Result<std::optional<Bytes>> read(std::uint64_t block, BlockSum sum) const;
  Status keep(std::uint64_t block, ByteView content);  // Durably.
  void forget(std::uint64_t first, std::uint64_t end, std::optional<BlockSum> except);

 private:
  using Name = std::pair<std::uint64_t, BlockSum>;

  Unplaced(env::Disk& disk, std::string folder) : disk_(disk), folder_(std::move(folder)) {}
  std::string path_of(const Name& name) const;

  env::Disk& disk_;
  std::string folder_;
  std::set<Name> names_;
};

}  // namespace tidemark::store
