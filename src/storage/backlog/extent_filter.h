// A Bloom filter over the granules that an extent set touches, at 2 to 3 bytes an extent. It
// answers "does this write touch that cycle?" with one cache miss, and is wrong only by a yes.
#pragma once

#include <span>
#include <vector>

#include "backlog/extent_set.h"

namespace tidemark::backlog {

class ExtentFilter {
 public:
  static constexpr std::uint64_t kMaxBytesPerExtent = 3;

  ExtentFilter() = default;  // Says yes to everything.
  explicit ExtentFilter(const ExtentSet& set);

  // Covers `set` too. If that would overload it, it goes back to saying yes to everything.
  void add(const ExtentSet& set);
  // The indexes of those `extents` that may touch the set.
  std::vector<std::size_t> select(std::span<const Extent> extents) const;
  std::uint64_t memory_bytes() const { return words_.size() * sizeof(std::uint64_t); }

 private:
  struct Probe {
    std::size_t word;
    std::uint64_t bits;
  };
  bool may_touch(const Extent& extent) const;
  Probe probe(VolumeId volume, std::uint64_t granule) const;
  std::uint64_t load_of(const ExtentSet& set) const {
    return set.count() + (set.bytes() >> shift_);
  }

  std::vector<std::uint64_t> words_;
  int shift_ = 14;          // Granules grow until most extents lie within one.
  std::uint64_t room_ = 0;  // In granules.
};

}  // namespace tidemark::backlog
