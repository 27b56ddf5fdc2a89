#include "backlog/merger.h"

#include <algorithm>

namespace tidemark::backlog {

namespace {

std::vector<Extent> widened(const std::vector<Extent>& extents, Grain grain) {
  ExtentSet set;
  for (const Extent& extent : extents) set.add(extent);
  set.widen(grain);
  return list_union({&set}, {}, extents.size());
}

}  // namespace

void Merger::add(std::vector<ExtentSet> sets) {
  for (ExtentSet& set : sets) {
    if (!set.empty()) parts_.push_back(set.take_all());
  }
  if (parts_.size() < 2 || !united_.empty()) return;
  // Inserting into a set that has nearly everything costs less than copying it.
  const auto largest = std::ranges::max_element(parts_, {}, &ExtentSet::count);
  if (largest->count() < sum(&ExtentSet::count) / 8 * 7) return;
  united_ = largest->take_all();
  parts_.erase(largest);
}

void Merger::step(ExtentSet& standby, std::size_t extents) {
  if (empty() || extents == 0) return;
  std::vector<const ExtentSet*> sources{&standby};
  for (const ExtentSet& part : parts_) sources.push_back(&part);
  const auto slice = list_union(sources, {}, extents);
  for (const Extent& extent : grain_ ? widened(slice, *grain_) : slice) united_.add(extent);
  const Place end = end_of(slice.back());
  standby.take_before(end);
  for (ExtentSet& part : parts_) part.take_before(end);
  std::erase_if(parts_, [](const ExtentSet& part) { return part.empty(); });
  if (empty()) finish(standby);
}

void Merger::finish(ExtentSet& standby) {
  grain_.reset();
  parts_.push_back(united_.take_all());
  parts_.push_back(standby.take_all());
  standby = unite(std::exchange(parts_, {}));
}

std::vector<const ExtentSet*> Merger::sets() const {
  std::vector<const ExtentSet*> sets{&united_};
  for (const ExtentSet& part : parts_) sets.push_back(&part);
  return sets;
}

std::uint64_t Merger::sum(std::uint64_t (ExtentSet::*measure)() const) const {
  std::uint64_t total = (united_.*measure)();
  for (const ExtentSet& part : parts_) total += (part.*measure)();
  return total;
}

}  // namespace tidemark::backlog
