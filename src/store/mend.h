// Undoes slight damage to a journal record that nothing on the disk shows to have been durable.
//
// Such a record may be torn or damaged, and one byte can be all that a tear took. Either way it is
// right to keep it, once its hash shows that it is what was written.
#pragma once

#include "store/ring.h"

namespace tidemark::store {

// True if `incarnation` wrote a record at `at` that ends by `limit` and has one bad byte, or one
// bad word of payload. The record is then written again, but not synced. Blocks.
Result<bool> mend_record(const Ring& ring, Boundary at, Lsn limit, std::uint64_t incarnation);

}  // namespace tidemark::store
