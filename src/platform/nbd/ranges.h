// A set of a volume's bytes in bounded memory. Past the bound it takes in its smallest gaps.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstdint>

namespace tidemark::nbd {

class Ranges {
 public:
  static constexpr std::size_t kMostRanges = 1024;

  void add(std::uint64_t offset, std::uint64_t length);
  void add(const Ranges& others);
  bool empty() const { return set_.empty(); }
  bool overlaps(std::uint64_t offset, std::uint64_t length) const;

 private:
  using Set = boost::icl::interval_set<std::uint64_t>;

  void keep_bound();

  Set set_;
};

}  // namespace tidemark::nbd
