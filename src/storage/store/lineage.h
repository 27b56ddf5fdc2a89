// Which incarnation wrote which part of a store's history.
#pragma once

#include "base/ids.h"
#include "base/result.h"
#include "store/record_format.h"
#include "store/superblock.pb.h"

namespace tidemark::store {

// The incarnation that wrote the record that ends at `end`. Zero if that has been forgotten.
std::uint64_t writer_up_to(const pb::Lineage& lineage, Lsn end);
std::uint64_t newest_incarnation(const pb::Lineage& lineage);
// False for a record that a truncation or a restart has left behind.
bool is_in_lineage(const pb::Lineage& lineage, const Record& record, const Header& header);

// Ends the history at `lsn` and gives what follows to a new incarnation. Incarnations that wrote
// nothing take no room; past a bound, the oldest that the journal no longer needs are forgotten.
Status begin_incarnation(pb::Superblock& superblock, Lsn lsn, std::uint64_t random);

}  // namespace tidemark::store
