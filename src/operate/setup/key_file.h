// One file of the keys of marks: runs of keys, each followed by the hash of all that comes before.
#pragma once

#include <set>

#include "env/disk.h"
#include "store/mark_keys.h"

namespace tidemark::setup {

using MarkKeys = std::set<store::MarkKey>;

Bytes encode(const MarkKeys& keys);
MarkKeys decode_keys(ByteView bytes);

// Every call that can fail blocks.
class KeyFile {
 public:
  KeyFile(env::Disk& disk, std::string path) : disk_(disk), path_(std::move(path)) {}

  // Whether all of it is sound. Fails with ENOENT if there is none.
  Result<bool> load();
  MarkKeys keys() const;  // Of its sound part.
  // Durably. A file that exists needs no free space.
  Status save(const MarkKeys& all);

 private:
  env::Disk& disk_;
  std::string path_;
  Bytes sound_;
};

}  // namespace tidemark::setup
