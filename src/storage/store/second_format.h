// A journal of version 2 has one log, whose frames end in a parity sector.
#pragma once

#include "store/ring_repair.h"

namespace tidemark::store {

// All up to `durable` is known to have been so. Blocks.
Result<Replayed> replay_second_format(const Ring& ring, std::uint64_t key, Lsn tail, Lsn durable);

}  // namespace tidemark::store
