#include "backlog/extent_filter.h"

#define XXH_INLINE_ALL  // A write is hashed once for each cycle.
#include <xxhash.h>

namespace tidemark::backlog {
namespace {
constexpr std::uint64_t kGranulesPerWord = 8;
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

void ExtentFilter::prefetch(const Extent& extent) const {
  if (words_.empty()) return;
  __builtin_prefetch(&words_[probe(extent.volume, extent.offset >> shift_).word]);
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
  return {(hash >> 32) * words_.size() >> 32, bit(0) | bit(6) | bit(12) | bit(18)};
}

}  // namespace tidemark::backlog
