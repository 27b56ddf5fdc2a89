// The chain's sets, and the rules by which extents move between them. It does no I/O, and all that
// must survive a crash changes only through apply() and shrink().
//
// A merge *withdraws* the closed cycles. Those that a reader had begun stay apart, unreadable, so
// that a late cursor can still subtract from them. They count as part of the first closed cycle, or
// of the open one if there is none, and join it for good when a reader next starts.
// The others count the same way, and if they are large they are united in step with later writes.
#pragma once

#include <deque>

#include "backlog/change.h"
#include "backlog/cycle.h"
#include "backlog/merger.h"

namespace tidemark::backlog {

class Ledger {
 public:
  // A merge of more than `at_once` extents is spread over the writes that follow it.
  explicit Ledger(std::uint64_t at_once) : at_once_(at_once) {}

  // False if the change makes no sense here, which only a damaged log can cause.
  [[nodiscard]] bool apply(const Change& change);
  // Gives changes that rebuild this state in a new ledger. No merge may be under way.
  Status snapshot(const ChangeSink& sink) const;
  Change positions() const;
  // Merges and coarsens down to `limit` bytes of memory. How far it goes depends on filters, saves
  // and the layout of leaves, so it cannot be replayed: a snapshot must follow it.
  void shrink(std::uint64_t limit);
  void shrink_delivered(std::uint64_t limit);  // Only its first step, which withdraws nothing.
  bool can_shrink_delivered(std::uint64_t limit) const;

  // Meanwhile the first cycle's `extents` are incomplete, and its bytes may be counted twice.
  bool is_merging() const { return !merger_.empty(); }
  void finish_merge();

  Lsn base() const { return base_; }
  bool is_base_committed() const { return is_base_committed_; }
  Lsn applied() const { return applied_; }
  Lsn reached() const { return std::max(base_, delivery_.exact); }  // The standby has all up to it.
  const Bytes& memo() const { return memo_; }
  // No sets: deliveries, commits and committed records then change only positions().
  bool idle() const;

  const Cycle& open() const { return open_; }
  // Only what follows the spooled sets directly, and is in one piece, can join them.
  bool can_spool() const;
  bool has_spooled_after(Lsn lsn) const { return !spooled_.empty() && spooled_.back().end > lsn; }
  std::uint64_t spooled_memory_bytes() const;
  const std::deque<Cycle>& withdrawn() const { return withdrawn_; }
  std::deque<Cycle>& closed() { return closed_; }  // The caller may change filters and saves.
  // These three count the withdrawn cycles in.
  bool open_is_marked() const;
  bool is_marked(std::size_t closed_index) const;
  CycleInfo info(std::size_t closed_index) const;

  std::vector<const ExtentSet*> sets() const;
  std::uint64_t memory_bytes() const;
  Summary summary() const;

 private:
  void track(const Change& change);
  void close(const Change& change);
  void fold(std::size_t index, CycleId id);
  void start(std::size_t index);
  void deliver(const Delivery& delivery);
  void follow_cursor(std::deque<Cycle>& cycles, const Cursor& cursor);
  void settle();
  void retire(Cycle& cycle, ExtentSet extents);
  void spool();
  void unspool(Lsn after);
  void withdraw();
  void merge_into_open(std::vector<ExtentSet> sets);
  bool begin_coarsening(Grain grain);
  void merge_into(Cycle& cycle, std::deque<Cycle>& others);
  bool restore(std::deque<Cycle>& cycles, const Change& change);
  std::uint64_t withdrawn_bytes() const;
  bool withdrawn_is_marked() const;

  std::uint64_t at_once_;
  Lsn base_{};
  bool is_base_committed_ = false;
  Lsn applied_{};  // Every record up to here is committed, or in a set.
  Delivery delivery_;
  Bytes memo_;
  std::deque<Cycle> delivered_;  // Not yet committed.
  std::deque<Cycle> spooled_;
  std::deque<Cycle> withdrawn_;
  std::deque<Cycle> closed_;
  Cycle open_;
  Merger merger_;
  std::uint64_t merges_ = 0;
};

// The cycle that `cursor` names, if a reader has begun it.
std::optional<std::size_t> find_started(const std::deque<Cycle>& cycles, const Cursor& cursor);
inline Place place_of(const Cursor& cursor) { return {cursor.volume, cursor.offset}; }

}  // namespace tidemark::backlog
