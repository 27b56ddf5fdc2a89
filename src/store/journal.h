// The running journal: appending, group commit, and the index of the records that it holds.
// Loop thread only. Its writes go to the page cache; syncs run on an urgent worker.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "env/loop.h"
#include "store/host.h"
#include "store/recovery.h"
#include "store/ring.h"

namespace tidemark::store {

class Journal {
 public:
  using Records = std::deque<Record>;
  // The ring is not reused from a pinned lsn on. Any thread may drop one.
  using Pin = std::shared_ptr<const void>;

  Journal(env::Loop& loop, Host& host, Ring ring, RecoveredJournal found,
          std::uint64_t incarnation);

  const Ring& ring() const { return ring_; }
  Lsn head() const { return writer_.head.lsn; }
  Lsn written() const { return written_; }
  Lsn durable() const { return writer_.durable; }
  Lsn tail() const { return tail_.lsn; }
  // What the superblock may call durable: nothing that is being truncated.
  Lsn lasting() const { return std::min(durable(), truncating_to_.value_or(durable())); }

  bool has_room(std::uint64_t payload_bytes, std::uint64_t records) const;
  const Record& append(RecordKind kind, const Extent& extent, ByteView payload);
  void request_sync();
  // Writes what was appended, and starts a sync if one is due.
  void flush();

  const Records& records() const { return records_; }
  // The first record that ends after `lsn`.
  Records::const_iterator record_after(Lsn lsn) const;
  Boundary boundary_before(const Records::const_iterator& record) const;
  std::optional<Boundary> boundary_at(Lsn lsn) const;
  Lsn boundary_within(Lsn from, Lsn limit, std::uint64_t max_bytes) const;

  Pin pin(Lsn from);
  std::unique_ptr<JournalReader> reader(Lsn from, Lsn to);
  // Moves the tail towards `lsn`, a bounded step at a time and as far as pins allow.
  void release(Lsn lsn);

  // Between these two, while the superblock is written, records() must not change.
  void begin_truncation(Lsn lsn) { truncating_to_ = lsn; }
  void finish_truncation(Boundary head, std::uint64_t incarnation);

 private:
  struct Pins;

  void write_out();
  void sync_if_due();

  Host& host_;
  Ring ring_;
  WriterState writer_;
  Boundary tail_;
  Lsn written_;
  Lsn sync_wanted_{};
  bool is_syncing_ = false;
  std::optional<Lsn> truncating_to_;
  Bytes buffer_;  // From written_ to the head.
  Records records_;
  std::shared_ptr<Pins> pins_;
  std::unique_ptr<env::Timer> pin_poll_;
  std::unique_ptr<env::Timer> lazy_sync_;
  std::unique_ptr<env::Worker> syncer_;
};

}  // namespace tidemark::store
