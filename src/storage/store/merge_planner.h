// Decides which checksums a checkpoint merges into their trees. The rest go to the log, or stay
// there. Does no I/O. One thread at a time.
//
// A merge rewrites a leaf and the pages above it, twice, however little has changed. So it takes
//  - each leaf in which much has changed, as that is cheap;
//  - as much as keeps the log, and so memory, within its bound;
//  - what a small allowance pays for, which empties a short log;
//  - and a step of the rest whenever nothing has been written for a while.
// The last three sweep each volume in order, so that neighbouring leaves share the pages above
// them. See journal/decisions/checksum-log.md.
#pragma once

#include <map>

#include "store/sum.h"

namespace tidemark::store {

class MergePlanner {
 public:
  struct Part {
    std::uint64_t serial = 0;
    const SumRuns& logged;
    const SumRuns& changed;  // Since the last checkpoint.
    SumRuns& merged;         // Gets ranges of whole leaves.
  };

  static constexpr Nanos kLull = 10s;
  // The log holds so many runs, and those of one more checkpoint.
  static std::uint64_t bound_for(std::uint64_t journal_bytes);

  void plan(std::span<const Part> parts, std::uint64_t most_runs, Nanos now);
  bool is_in_lull() const { return is_in_lull_; }  // At the last plan.

 private:
  static constexpr double kMostSavedPages = 32;

  double sweep(const Part& part, std::uint64_t least_runs, double most_pages);

  double allowance_ = kMostSavedPages;  // In pages.
  std::optional<Nanos> planned_at_;
  Nanos changed_at_{};
  bool is_in_lull_ = false;
  std::uint64_t turn_ = 0;
  std::map<std::uint64_t, std::uint64_t> sweeps_;  // By serial: the block where each goes on.
};

}  // namespace tidemark::store
