// The sequential log of a backlog: one unbroken stretch of what left the journal before the standby
// had it, compressed, with the cuts that all shards keep. Sending it reads no volume.
//
// It is only a faster way to what the chain lists, so it may be dropped at any moment, at the cost
// of its cuts. That is how it gives its space back. Loop thread only; destroying it cancels it.
#pragma once

#include "backlog/legacy.h"
#include "backlog/spool_files.h"

namespace tidemark::backlog {

class Spool {
 public:
  using Spans = backlog::Spans;

  // Keeps what an earlier run left, as far as the store's history agrees.
  Spool(env::Env env, store::Store& store, std::shared_ptr<SpoolFiles> files,
        const std::deque<SpoolEntry>& found, std::uint64_t max_bytes);

  // As they were found, oldest first. Some may lie beyond end(), in the journal.
  std::vector<std::pair<Lsn, StoredCut>> take_recovered_cuts() {
    return std::exchange(recovered_cuts_, {});
  }
  void set_max_bytes(std::uint64_t bytes) { max_bytes_ = bytes; }

  // The spool must be empty. It then holds those records too, until the standby has them all.
  void inherit(std::unique_ptr<Legacy> legacy) { legacy_ = std::move(legacy); }

  bool empty() const { return entries_.empty() && !legacy_; }
  // Neither if it is empty.
  Lsn begin() const { return legacy_ ? legacy_->begin() : entries_.front().begin; }
  Lsn end() const { return entries_.empty() ? legacy_->end() : entries_.back().end; }
  bool holds_record_after(Lsn lsn) const { return !empty() && begin() <= lsn && lsn < end(); }
  std::uint64_t last_cut_number() const { return last_cut_number_; }
  std::uint64_t disk_bytes() const;
  std::uint64_t data_bytes_after(Lsn lsn) const;  // About.

  bool is_appending() const { return is_appending_; }
  // False if that would leave a gap, or if it lately lacked the room.
  bool may_append(Lsn from) const;
  // Takes the durable records up to `to`, at most kMaxSpanBytes, and the cut there, if any. One
  // call at a time. If there is no room for them, end() stays.
  void append(Lsn from, Lsn to, const StoredCut& cut, Callback<> done);
  // Consecutive spans, from the one that holds the record after `lsn`. `done` gets none if the
  // spool no longer holds that record: one that cannot be read is dropped.
  void read(Lsn lsn, Callback<Spans> done);

  void release(Lsn delivered);
  void drop();
  // Whether writes may soon need what replication holds of the disk.
  void ask_if_space_is_short(Callback<bool> done);

 private:
  std::deque<SpoolEntry>::const_iterator entry_after(Lsn lsn) const;
  void free_released();
  void read_legacy(Lsn lsn, Callback<Spans> done);
  void drop_legacy();

  env::Env env_;
  store::Store& store_;
  std::shared_ptr<SpoolFiles> files_;
  std::uint64_t max_bytes_;
  std::unique_ptr<Legacy> legacy_;  // It ends where the entries begin.
  Callback<Spans> on_legacy_read_;
  std::deque<SpoolEntry> entries_;
  std::vector<std::pair<Lsn, StoredCut>> recovered_cuts_;
  std::uint64_t last_cut_number_ = 0;
  std::uint64_t drops_ = 0;
  bool is_appending_ = false;
  bool is_freeing_ = false;
  Nanos refuses_until_ = Nanos::min();
  std::unique_ptr<env::Worker> writer_;
  std::unique_ptr<env::Worker> reader_;
  Lifetime lifetime_;
};

}  // namespace tidemark::backlog
