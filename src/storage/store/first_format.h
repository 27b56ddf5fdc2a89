// A journal of version 1 has the same records, but no log of syncs to say where they end.
#pragma once

#include "store/ring.h"
#include "store/superblock.pb.h"

namespace tidemark::store {

// The end of the intact records after `tail`, which it makes durable. Fails if `durable` or a later
// header shows that more was durable. Blocks.
Result<Lsn> end_of_first_format(const Ring& ring, const pb::Superblock& superblock, Boundary tail,
                                Lsn durable);

}  // namespace tidemark::store
