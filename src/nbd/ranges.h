// A set of a volume's bytes in bounded memory. Past the bound it grows to one range that holds all.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstdint>

namespace tidemark::nbd {

class Ranges {
 public:
  static constexpr std::size_t kMostRanges = 1024;

  void add(std::uint64_t offset, std::uint64_t length) {
    set_.add(Set::interval_type::right_open(offset, offset + length));
    if (set_.iterative_size() > kMostRanges) set_.add(hull(set_));
  }
  bool overlaps(std::uint64_t offset, std::uint64_t length) const {
    return intersects(set_, Set::interval_type::right_open(offset, offset + length));
  }

 private:
  using Set = boost::icl::interval_set<std::uint64_t>;

  Set set_;
};

}  // namespace tidemark::nbd
