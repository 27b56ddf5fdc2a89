// Finds the end of a journal after a stop of any kind. Blocks.
#pragma once

#include <deque>
#include <vector>

#include "store/ring.h"
#include "store/store.h"
#include "store/superblock.pb.h"

namespace tidemark::store {

struct RecoveredJournal {
  Boundary tail;
  Boundary head;
  std::deque<Record> records;
  std::vector<Note> notes;
  std::vector<Lsn> mended;  // Where records begin that were slightly wrong.
};

// Reads from the checkpoint to the first record that is not intact and cannot be mended, and makes
// all before it durable. Fails if anything shows that the journal was durable beyond that point.
Result<RecoveredJournal> recover_journal(const Ring& ring, const pb::Superblock& superblock);

}  // namespace tidemark::store
