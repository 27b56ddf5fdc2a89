#include "backlog/read_ahead.h"

#include <algorithm>

namespace tidemark::backlog {
namespace {

// Beyond the chunk. Enough to fill a deep queue, and few enough that the engine's reads get a turn.
constexpr std::size_t kExtentsAhead = 128;
constexpr std::uint64_t kBytesAhead = 4 * kMiB;

}  // namespace

void start_reading(store::Image& image, std::vector<Extent> extents, std::uint64_t most_bytes) {
  for (Extent& extent : extents) {
    extent.length = std::min(extent.length, most_bytes);
    most_bytes -= extent.length;
  }
  if (!extents.empty()) image.prefetch(extents);
}

void ReadAhead::keep_ahead_of(store::Image& image, const Cycle& cycle, Place from,
                              std::uint64_t chunk_bytes) {
  if (std::exchange(cycle_, cycle.id) != cycle.id || from <= from_) started_until_ = from;
  from_ = from;
  std::vector<Extent> extents;
  std::uint64_t bytes_left = chunk_bytes + kBytesAhead;
  std::size_t extents_left = kMaxChunkPieces;
  for (ExtentSet::Reader reader(cycle.extents, from); bytes_left > 0 && extents_left > 0;
       --extents_left) {
    auto extent = reader.next();
    if (!extent) break;
    extent->length = std::min(extent->length, bytes_left);
    bytes_left -= extent->length;
    if (bytes_left <= kBytesAhead) extents_left = std::min(extents_left, kExtentsAhead);
    if (end_of(*extent) <= started_until_) continue;
    const std::uint64_t offset = std::max(begin_of(*extent), started_until_).offset;
    extents.push_back({extent->volume, offset, extent->end() - offset});
    started_until_ = end_of(*extent);
  }
  start_reading(image, std::move(extents), UINT64_MAX);
}

}  // namespace tidemark::backlog
