// A shard's folder "disputed": content over which its copies differed with no checksum to decide.
// Only an operator removes it. The calls block.
#pragma once

#include <set>
#include <string>

#include "base/ids.h"
#include "config/config.h"
#include "env/disk.h"

namespace tidemark::history {

inline constexpr const char* kBeforeRepair = "before-repair";  // As a holder.

struct Disputed {
  std::string volume;
  std::uint64_t offset = 0;
  std::string holder;  // Whose version it is.
  Bytes content;
};

// Durably, as VOLUME.OFFSET.HOLDER.HASH, so that no other content is ever replaced.
Status set_aside(env::Disk& disk, const std::string& shard_folder, const Disputed& version);
Result<std::size_t> count_disputed(env::Disk& disk, const std::string& shard_folder);
// Where the copies differed. What a repair replaced is left out, since that made them equal.
Result<std::set<Extent>> disputed_ranges(env::Disk& disk, const std::string& shard_folder,
                                         const std::vector<config::Volume>& volumes);

}  // namespace tidemark::history
