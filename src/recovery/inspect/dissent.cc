#include "inspect/dissent.h"

#include <algorithm>

namespace tidemark::inspect {
namespace {

backlog::Place place_of(const compare::Comparer& comparer) {
  return comparer.place().value_or(backlog::kPastTheEnd);
}

}  // namespace

Dissent::Dissent(env::Loop& loop, const compare::VolumeSizes& volumes, backlog::Place from,
                 std::size_t parties, const std::function<compare::Ask(std::size_t)>& ask_of) {
  for (std::size_t other = 1; other < parties; ++other) {
    comparers_.emplace_back(loop, volumes, ask_of(0), ask_of(other),
                            compare::Comparer::Options{.from = from});
  }
}

compare::Comparer& Dissent::slowest() {
  return *std::ranges::min_element(comparers_, {}, place_of);
}

std::optional<Extent> Dissent::first_in(const Extent& rest, std::uint64_t most_bytes) {
  const backlog::Place known = std::min(place_of(slowest()), backlog::end_of(rest));
  if (known <= backlog::begin_of(rest)) return std::nullopt;
  found_.take_before(backlog::begin_of(rest));
  Extent stretch{rest.volume, known.offset, 0};
  for (backlog::ExtentSet::Reader reader(found_); const auto next = reader.next();) {
    if (backlog::begin_of(*next) >= known) break;
    stretch.offset = std::min(stretch.offset, next->offset);
    if (next->offset - stretch.offset >= most_bytes) break;
    stretch.length = std::min(std::min(next->end(), known.offset) - stretch.offset, most_bytes);
  }
  return stretch;
}

void Dissent::walk(std::uint64_t most_read_bytes, Callback<Status> done) {
  slowest().set_most_read_bytes(most_read_bytes);
  slowest().next([this, done = std::move(done)](const Result<compare::Differences>& found) mutable {
    if (!found) return done(std::unexpected(found.error()));
    for (const Extent& extent : found->extents) found_.add(extent);
    done({});
  });
}

}  // namespace tidemark::inspect
