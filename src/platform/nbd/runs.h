// Turns a list of where data lies into the answer to a block-status request.
#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"
#include "nbd/backend.h"

namespace tidemark::nbd {

// `data` lies within `asked`, in order. A list of `most` extents may have been cut short, so what
// follows it is not called a hole. Nor is part of a sector: qemu would skip the whole of it.
inline std::vector<Run> runs_of(const Extent& asked, const std::vector<Extent>& data,
                                std::size_t most) {
  constexpr std::uint64_t kSector = 512;
  std::vector<Run> runs;
  std::uint64_t at = asked.offset;
  for (const Extent& run : data) {
    const std::uint64_t begin = std::max(at, run.offset / kSector * kSector);
    const std::uint64_t end = std::min(asked.end(), (run.end() + kSector - 1) / kSector * kSector);
    if (begin > at) runs.push_back({begin - at, true});
    if (end > begin) runs.push_back({end - begin, false});
    at = end;
  }
  if (at < asked.end() && data.size() < most) runs.push_back({asked.end() - at, true});
  return runs;
}

}  // namespace tidemark::nbd
