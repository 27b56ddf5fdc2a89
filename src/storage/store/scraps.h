// Format 2 kept the bytes of a write that ended within a mark's cell in the superblock. Nothing
// else on this disk has them, and an operator needs them if no copy has the whole block.
#pragma once

#include "store/volume.h"

namespace tidemark::store {

// Puts them among the disputed versions, for each cell that is still a mark. Blocks.
Status set_scraps_aside(env::Disk& disk, const std::string& shard_folder, Volume& volume);

}  // namespace tidemark::store
