// Consecutive records, read back from the journal, verified and folded. Runs on a worker.
#pragma once

#include <vector>

#include "store/cut_cells.h"
#include "store/ring.h"
#include "store/store.h"
#include "store/volumes.h"

namespace tidemark::store {

class Batch {
 public:
  // The records that begin at `emptied`, which is sorted, count as having no length.
  Batch(Boundary from, Boundary to, std::vector<Lsn> emptied = {})
      : from_(from), to_(to), emptied_(std::move(emptied)) {}
  Batch(const Batch&) = delete;
  Batch& operator=(const Batch&) = delete;

  // Does nothing once it has succeeded. It uses the memory of `room`.
  Status load(const Ring& ring, Bytes room = {});
  bool is_loaded() const { return !records_.empty(); }
  std::uint64_t bytes() const { return to_.lsn - from_.lsn; }  // Of the journal.

  std::span<const Record> records() const { return records_; }
  ByteView payload_of(const Record& record) const;  // Empty for zeroes.
  // The net effect of the records: sorted and disjoint.
  std::span<const Change> changes() const { return changes_; }
  // Moves `point` from the batch's beginning to its end.
  void advance(pb::Point& point) const;
  // Frees all that advance() does not need, so that the loop does not have to. The result is
  // room for another batch.
  Bytes shrink();

 private:
  Boundary from_;
  Boundary to_;
  std::vector<Lsn> emptied_;
  Bytes bytes_;
  std::vector<Record> records_;
  CutCells cut_cells_;
  std::vector<Change> changes_;  // Their data lies in those two.
  std::optional<Note> last_note_;
};

}  // namespace tidemark::store
