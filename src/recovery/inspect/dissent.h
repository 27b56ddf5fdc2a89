// Says where any of some copies may differ from ours, by their checksum trees, so that a check
// which reads blocks can pass over the rest. Loop thread only. Destroying it cancels it.
#pragma once

#include <list>

#include "compare/comparer.h"

namespace tidemark::inspect {

class Dissent {
 public:
  // `ask_of` gives the way to each of the `parties`, of which number zero is ours.
  Dissent(env::Loop& loop, const compare::VolumeSizes& volumes, backlog::Place from,
          std::size_t parties, const std::function<compare::Ask(std::size_t)>& ask_of);

  // The first stretch of `rest` that may differ, of at most `most_bytes`. All before it is equal,
  // so it may be empty. None if walk() must come first. No later call may begin earlier.
  std::optional<Extent> first_in(const Extent& rest, std::uint64_t most_bytes);
  // One round trip, for which each copy reads about so much of what has no checksum yet. `done`
  // may destroy this, and must after an error.
  void walk(std::uint64_t most_read_bytes, Callback<Status> done);

 private:
  compare::Comparer& slowest();

  std::list<compare::Comparer> comparers_;
  backlog::ExtentSet found_;
};

}  // namespace tidemark::inspect
