// The running journal: appending, group commit, and the index of the records that it holds.
// Loop thread only. Records are appended in memory, and only the syncer's workers write.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "env/env.h"
#include "store/host.h"
#include "store/recovery.h"
#include "store/syncer.h"

namespace tidemark::store {

class Journal {
 public:
  using Records = std::deque<Record>;
  // The ring is not reused from a pinned lsn on. Any thread may drop one.
  using Pin = std::shared_ptr<const void>;

  Journal(env::Env env, Host& host, Ring ring, SyncMark sync_mark, RecoveredJournal found,
          const pb::Superblock& superblock);

  const Ring& ring() const { return ring_; }
  Lsn head() const { return head_.lsn; }
  Lsn durable() const { return syncer_->durable(); }
  Lsn witnessed() const { return syncer_->witnessed(); }
  void sync_mark_at_once(Lsn lsn) { syncer_->sync_mark_at_once(lsn); }
  // Of disk, while a write to blocks that are shared with a copy waits for some.
  std::uint64_t space_wanted() const { return syncer_->lacks_room() ? ring_.capacity() : 0; }
  Lsn tail() const { return tail_.lsn; }
  // What the superblock may call durable: nothing that is being truncated.
  Lsn lasting() const { return std::min(durable(), truncating_to_.value_or(durable())); }

  // A trim takes more memory than journal. So in all that judges how full the journal is, records
  // count as at least least_bulk() bytes on average.
  std::uint64_t least_bulk() const;
  std::uint64_t bulk(Lsn from, Lsn to) const;
  std::uint64_t room_after(Lsn lsn) const;  // If all before had left.
  bool has_room(std::uint64_t payload_bytes, std::uint64_t records) const;
  const Record& append(RecordKind kind, const Extent& extent, Payload payload);
  // As in Store.
  void prepare(RecordKind kind, const Extent& extent, Payload payload);
  std::size_t prepared() const { return prepared_.size(); }
  void append_prepared();
  void drop_prepared();
  // Has all that was appended synced.
  void flush();

  const Records& records() const { return records_; }
  // The first record that ends after `lsn`.
  Records::const_iterator record_after(Lsn lsn) const;
  Boundary boundary_before(const Records::const_iterator& record) const;
  std::optional<Boundary> boundary_at(Lsn lsn) const;
  Lsn boundary_within(Lsn from, Lsn limit, std::uint64_t max_bytes) const;  // By bulk.

  Pin pin(Lsn from);
  std::unique_ptr<JournalReader> reader(Lsn from, Lsn to);
  // Moves the tail towards `lsn`, a bounded step at a time and as far as pins allow.
  void release(Lsn lsn);

  // Nobody is likely to read what precedes `lsn`, so it may leave memory. Buffers that are used
  // again soon cost no page faults. Nothing leaves from `pinned` on.
  void cool(Lsn lsn, Lsn pinned);
  Lsn in_memory_from() const { return std::max(warm_from_, tail()); }

  // Whether all is durable without the log of syncs. If not, that is brought about.
  bool settle();
  // Between these two, while the superblock is written, records() must not change.
  void begin_truncation(Lsn lsn) { truncating_to_ = lsn; }
  void finish_truncation(Boundary head, const pb::Superblock& superblock);

 private:
  struct Pins;

  void begin(Boundary head, const pb::Superblock& superblock);

  env::Env env_;
  Host& host_;
  Ring ring_;
  SyncMark sync_mark_;
  std::uint64_t incarnation_ = 0;
  Boundary head_;
  Boundary tail_;
  Lsn warm_from_{};  // Memory has all from here on.
  std::optional<Lsn> truncating_to_;
  Records records_;
  std::vector<Record> prepared_;  // In memory, behind the head.
  std::shared_ptr<Pins> pins_;
  std::unique_ptr<env::Timer> pin_poll_;
  std::optional<Syncer> syncer_;  // Of this incarnation.
};

}  // namespace tidemark::store
