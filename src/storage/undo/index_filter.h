// A Bloom filter of the ranges that an index names, at a byte for each entry. Most spans have
// nothing of a given block, and this says so without a read. It is wrong only by a yes.
#pragma once

#include <memory>
#include <vector>

#include "store/extent_map.h"

namespace tidemark::undo {

class IndexFilter {
 public:
  static constexpr std::uint64_t kLongestAsked = kMiB;  // Of a longer extent it says yes.

  // Null while the node's filters take all the memory that they may have together.
  static std::unique_ptr<IndexFilter> create(std::uint64_t entries);
  explicit IndexFilter(std::size_t words);
  IndexFilter(const IndexFilter&) = delete;
  IndexFilter& operator=(const IndexFilter&) = delete;
  ~IndexFilter();

  // Each begins at or after the end of the last, or has been added before.
  void add(const Extent& extent);
  bool may_touch(const Extent& extent) const;

 private:
  struct Probe {
    std::size_t word;
    std::uint64_t bits;
  };
  Probe probe(VolumeId volume, std::uint64_t granule) const;

  std::vector<std::uint64_t> words_;
  std::vector<Extent> long_ones_;  // In order. They would set too many bits.
};

}  // namespace tidemark::undo
