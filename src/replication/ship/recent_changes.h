// The extents that one copy of a shard has received and another may lack: its partner, or for a
// local copy the standby. It lives in memory: without it, the checksum trees are compared instead.
//
// Invariant: every extent that the source changed after `known_from` and has sent here is listed.
// That is of use only to a copy of the same history, which an lsn alone does not show.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "backlog/extent_set.h"
#include "ship/batch.h"

namespace tidemark::ship {

class RecentChanges {
 public:
  // `held` is what the copy holds now.
  explicit RecentChanges(const proto::Progress& held) { restart(held); }

  void add(const Pieces& pieces, const proto::Progress& after);
  // The partner durably has all that changed up to `lsn` of the source's journal.
  void forget_up_to(Lsn lsn);
  void begin_at(Lsn lsn);  // The same, and it vouches for nothing earlier.
  std::optional<Lsn> known_from() const { return known_from_; }
  // At least all that came after `lsn`. None if that is not known.
  std::optional<backlog::ExtentSet> since(Lsn lsn) const;
  // Whether all of that content is sure to be of this copy's history, and no newer than its own.
  bool has_passed(const proto::Progress& held) const;
  std::optional<Lsn> first_seen_of(std::uint64_t incarnation) const;

 private:
  // The positions that this copy has had in one incarnation of the source's journal.
  struct Run {
    std::uint64_t incarnation = 0;
    Lsn first{};
    Lsn last{};
  };

  struct Batch {
    Lsn reach{};
    std::vector<Extent> extents;
  };

  // Batches that no longer fit the list.
  struct Older {
    Lsn reach{};
    backlog::ExtentSet extents;
  };

  void restart(const proto::Progress& held);
  void note_runs(const proto::Progress& held);
  void age_the_oldest_batch();
  void drop_the_oldest_set();

  std::optional<Lsn> known_from_;
  std::vector<Run> runs_;
  std::deque<Batch> batches_;
  std::size_t listed_ = 0;
  std::deque<Older> older_;
  std::uint64_t older_bytes_ = 0;  // Of memory.
  Lsn forgettable_{};
  bool has_other_moved_ = false;  // Since the newest of those was begun.
};

}  // namespace tidemark::ship
