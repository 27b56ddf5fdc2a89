#include "backlog/extent_filter.h"

#define XXH_INLINE_ALL  // A write is hashed once for each cycle.
#include <xxhash.h>

namespace tidemark::backlog {
namespace {
constexpr std::uint64_t kGranulesPerWord = 6;
constexpr std::uint64_t kMaxProbes = 32;
}  // namespace

ExtentFilter::ExtentFilter(const ExtentSet& set) {
  while (set.bytes() >> shift_ > set.count() / 4) ++shift_;
  room_ = load_of(set) * 3 / 2;
  words_.resize(room_ / kGranulesPerWord + 1);
  add(set);
}

void ExtentFilter::add(const ExtentSet& set) {
  if (load_of(set) > room_) {
    *this = {};
    return;
  }
  room_ -= load_of(set);
  for (ExtentSet::Reader reader(set); const auto extent = reader.next();) {
    for (auto at = extent->offset >> shift_; at <= (extent->end() - 1) >> shift_; ++at) {
      const auto [word, bits] = probe(extent->volume, at);
      words_[word] |= bits;
    }
  }
}

[[gnu::flatten]] std::vector<std::size_t> ExtentFilter::select(
    std::span<const Extent> extents) const {
  constexpr std::size_t kPrefetchAhead = 16;
  std::vector<std::size_t> selected;
  for (std::size_t i = 0; i < extents.size(); ++i) {
    if (!words_.empty() && i + kPrefetchAhead < extents.size()) {
      const Extent& later = extents[i + kPrefetchAhead];
      __builtin_prefetch(&words_[probe(later.volume, later.offset >> shift_).word]);
    }
    if (may_touch(extents[i])) selected.push_back(i);
  }
  return selected;
}

bool ExtentFilter::may_touch(const Extent& extent) const {
  if (words_.empty() || extent.length >> shift_ > kMaxProbes) return true;
  for (auto at = extent.offset >> shift_; at <= (extent.end() - 1) >> shift_; ++at) {
    const auto [word, bits] = probe(extent.volume, at);
    if ((words_[word] & bits) == bits) return true;
  }
  return false;
}

ExtentFilter::Probe ExtentFilter::probe(VolumeId volume, std::uint64_t granule) const {
  const auto hash = XXH3_64bits_withSeed(&granule, sizeof granule, std::to_underlying(volume));
  const auto bit = [&](int shift) { return std::uint64_t{1} << (hash >> shift) % 64; };
  return {(hash >> 32) * words_.size() >> 32, bit(0) | bit(6) | bit(12) | bit(18) | bit(24)};
}

}  // namespace tidemark::backlog
