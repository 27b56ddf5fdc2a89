#include "nbd/ranges.h"

#include <algorithm>
#include <vector>

namespace tidemark::nbd {

void Ranges::add(std::uint64_t offset, std::uint64_t length) {
  set_.add(Set::interval_type::right_open(offset, offset + length));
  keep_bound();
}

void Ranges::add(const Ranges& others) {
  set_ += others.set_;
  keep_bound();
}

bool Ranges::overlaps(std::uint64_t offset, std::uint64_t length) const {
  return intersects(set_, Set::interval_type::right_open(offset, offset + length));
}

void Ranges::keep_bound() {
  if (set_.iterative_size() <= kMostRanges) return;
  const Set between = Set(hull(set_)) - set_;
  std::vector gaps(between.begin(), between.end());
  std::ranges::sort(gaps, {}, [](const auto& gap) { return boost::icl::length(gap); });
  gaps.resize(set_.iterative_size() - kMostRanges / 2);
  for (const auto& gap : gaps) set_.add(gap);
}

}  // namespace tidemark::nbd
