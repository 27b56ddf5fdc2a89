// Remembers that a volume's file was found short, from before it gets its length back. Blocks with
// no checksum yet would otherwise pass for zeroes after a crash. Every call blocks.
//
// Each length is an empty file, FOLDER/cut-short/VOLUME/LENGTH.
#pragma once

#include "env/disk.h"

namespace tidemark::store {

class CutShort {
 public:
  CutShort(env::Disk& disk, const std::string& shard_folder, const std::string& volume);

  // Durably. False if it was known.
  Result<bool> note(std::uint64_t length) const;
  Status take_back(std::uint64_t length) const;
  Result<std::uint64_t> shortest() const;  // UINT64_MAX if there is none.
  Status forget() const;

 private:
  std::string path_of(std::uint64_t length) const;

  env::Disk& disk_;
  std::string parent_;
  std::string folder_;
};

}  // namespace tidemark::store
