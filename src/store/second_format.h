// A journal of version 2 has one log, whose frames end in a parity sector. A file beside it, the
// witness, says how far it was synced.
#pragma once

#include "store/ring_repair.h"
#include "store/superblock.pb.h"

namespace tidemark::store {

inline constexpr const char* kWitness = "witness";

// All up to `durable` is known to have been so. Blocks.
Result<Replayed> replay_second_format(env::Disk& disk, const std::string& folder, const Ring& ring,
                                      const pb::Superblock& superblock, Lsn durable);

}  // namespace tidemark::store
