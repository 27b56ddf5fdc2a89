// The extents that one copy of a shard has received and its partner may lack. It lives in memory:
// without it, the partner is brought up to date by the checksum trees instead.
//
// Invariant: every extent that the source changed after `known_from` and has sent here is listed.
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
  // At least all that came after `lsn`. None if that is not known.
  std::optional<backlog::ExtentSet> since(Lsn lsn) const;

 private:
  struct Batch {
    Lsn reach{};
    std::vector<Extent> extents;
  };

  void restart(const proto::Progress& held);

  std::optional<Lsn> known_from_;
  std::deque<Batch> batches_;
  std::size_t listed_ = 0;
  backlog::ExtentSet older_;  // Batches that no longer fit the list.
  Lsn older_reach_{};
};

}  // namespace tidemark::ship
