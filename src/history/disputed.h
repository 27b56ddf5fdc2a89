// A shard's folder "disputed": content over which its copies differed with no checksum to decide.
// Only an operator removes it. The calls block.
#pragma once

#include <string>

#include "base/ids.h"
#include "env/disk.h"

namespace tidemark::history {

struct Disputed {
  std::string volume;
  std::uint64_t offset = 0;
  std::string holder;  // Whose version it is.
  Bytes content;
};

// Durably, as VOLUME.OFFSET.HOLDER.HASH, so that no other content is ever replaced.
Status set_aside(env::Disk& disk, const std::string& shard_folder, const Disputed& version);
Result<std::size_t> count_disputed(env::Disk& disk, const std::string& shard_folder);

}  // namespace tidemark::history
