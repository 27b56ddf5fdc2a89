#include "undo/index_filter.h"

#define XXH_INLINE_ALL  // A block is hashed once for each span.
#include <xxhash.h>

#include <algorithm>
#include <atomic>

namespace tidemark::undo {
namespace {

constexpr std::uint64_t kMostBytesInNode = 256 * kMiB;
constexpr std::uint64_t kGranuleBytes = 16 * kKiB;
constexpr std::uint64_t kMostGranulesInEntry = 16;
constexpr std::uint64_t kWordBytes = sizeof(std::uint64_t);

std::atomic<std::uint64_t> bytes_in_node = 0;

store::VolumeOffset end_of(const Extent& extent) { return {extent.volume, extent.end()}; }

}  // namespace

std::unique_ptr<IndexFilter> IndexFilter::create(std::uint64_t entries) {
  if (entries > kMostBytesInNode || bytes_in_node + entries > kMostBytesInNode) return nullptr;
  return std::make_unique<IndexFilter>(entries / kWordBytes + 1);
}

IndexFilter::IndexFilter(std::size_t words) : words_(words) { bytes_in_node += words * kWordBytes; }

IndexFilter::~IndexFilter() { bytes_in_node -= words_.size() * kWordBytes; }

void IndexFilter::add(const Extent& extent) {
  if (extent.length > kMostGranulesInEntry * kGranuleBytes) {
    if (long_ones_.empty() || end_of(long_ones_.back()) < end_of(extent)) {
      long_ones_.push_back(extent);
    }
    return;
  }
  for (auto at = extent.offset / kGranuleBytes; at <= (extent.end() - 1) / kGranuleBytes; ++at) {
    const auto [word, bits] = probe(extent.volume, at);
    words_[word] |= bits;
  }
}

bool IndexFilter::may_touch(const Extent& extent) const {
  if (extent.length == 0 || extent.length > kLongestAsked) return true;
  const auto next = std::ranges::upper_bound(
      long_ones_, store::VolumeOffset{extent.volume, extent.offset}, {}, end_of);
  if (next != long_ones_.end() && next->volume == extent.volume && next->offset < extent.end()) {
    return true;
  }
  for (auto at = extent.offset / kGranuleBytes; at <= (extent.end() - 1) / kGranuleBytes; ++at) {
    const auto [word, bits] = probe(extent.volume, at);
    if ((words_[word] & bits) == bits) return true;
  }
  return false;
}

IndexFilter::Probe IndexFilter::probe(VolumeId volume, std::uint64_t granule) const {
  const auto hash = XXH3_64bits_withSeed(&granule, sizeof granule, std::to_underlying(volume));
  const auto bit = [&](int shift) { return std::uint64_t{1} << (hash >> shift) % 64; };
  return {(hash >> 32) * words_.size() >> 32, bit(0) | bit(6) | bit(12) | bit(18) | bit(24)};
}

}  // namespace tidemark::undo
