// Turns a list of where data lies into the answer to a block-status request.
#pragma once

#include <vector>

#include "base/ids.h"
#include "nbd/backend.h"

namespace tidemark::nbd {

// `data` lies within `asked`, in order. A list of `most` extents may have been cut short, so what
// follows it is not called a hole.
inline std::vector<Run> runs_of(const Extent& asked, const std::vector<Extent>& data,
                                std::size_t most) {
  std::vector<Run> runs;
  std::uint64_t at = asked.offset;
  for (const Extent& run : data) {
    if (run.offset > at) runs.push_back({run.offset - at, true});
    runs.push_back({run.length, false});
    at = run.end();
  }
  if (at < asked.end() && data.size() < most) runs.push_back({asked.end() - at, true});
  return runs;
}

}  // namespace tidemark::nbd
