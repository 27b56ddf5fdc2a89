// Sets on their way into one, a slice at a time. Uniting tens of millions of extents at once would
// hold the applier for seconds, and writes would then wait for room in the journal. So would
// coarsening them, which is therefore a merge of one set.
#pragma once

#include <vector>

#include "backlog/extent_set.h"

namespace tidemark::backlog {

class Merger {
 public:
  void add(std::vector<ExtentSet> sets);
  // Until the merge ends, each slice is widened so.
  void coarsen_to(Grain grain) { grain_ = grain; }
  // Unites about `extents` more. It borrows from `standby`, which gets everything at the last step.
  void step(ExtentSet& standby, std::size_t extents);
  void finish(ExtentSet& standby);

  bool empty() const { return parts_.empty(); }
  std::vector<const ExtentSet*> sets() const;
  // What several sets hold counts once for each.
  std::uint64_t sum(std::uint64_t (ExtentSet::*measure)() const) const;

 private:
  std::vector<ExtentSet> parts_;
  ExtentSet united_;  // Empty if there are no parts.
  std::optional<Grain> grain_;
};

}  // namespace tidemark::backlog
