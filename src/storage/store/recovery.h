// Finds the end of a journal after a stop of any kind. Blocks.
#pragma once

#include <deque>
#include <vector>

#include "store/ring.h"
#include "store/store.h"
#include "store/superblock.pb.h"
#include "store/sync_mark.h"

namespace tidemark::store {

struct RecoveredJournal {
  Boundary tail;
  Boundary head;
  std::deque<Record> records;
  std::vector<Note> notes;
  bool was_mended = false;  // A sector was bad, or the only one that a torn sync lacked.
};

// Reads from the checkpoint to the end of the last sync that is intact or can be mended, and leaves
// all of it durable in the ring. Fails if anything is missing that is known to have been durable.
Result<RecoveredJournal> recover_journal(const Ring& ring, SyncMark& sync_mark,
                                         const pb::Superblock& superblock);

}  // namespace tidemark::store
