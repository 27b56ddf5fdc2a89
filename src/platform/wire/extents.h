// The one writer and reader of a list of extents, for the network and for disks.
#pragma once

#include "base/ids.h"
#include "base/result.h"
#include "wire/extents.pb.h"

namespace tidemark::wire {

inline int count_of(const Extents& list) { return list.volumes_size(); }

inline void add_extent(Extents& list, const Extent& extent, bool is_zero = false) {
  list.add_volumes(std::to_underlying(extent.volume));
  list.add_offsets(extent.offset);
  list.add_lengths(2 * extent.length + (is_zero ? 1 : 0));
}

// Calls `visit(extent, is_zero)` for each in turn, and stops at its first error. The list may come
// from anywhere: no extent that is visited has an end that overflows.
template <typename Visit>
Status for_each_extent(const Extents& list, Visit visit) {
  const int count = count_of(list);
  if (list.offsets_size() != count || list.lengths_size() != count) {
    return fail("a list of extents is malformed");
  }
  for (int i = 0; i < count; ++i) {
    const Extent extent{VolumeId{list.volumes(i)}, list.offsets(i), list.lengths(i) / 2};
    if (extent.end() < extent.offset) return fail("a list of extents names an impossible range");
    TRY(visit(extent, list.lengths(i) % 2 == 1));
  }
  return {};
}

}  // namespace tidemark::wire
