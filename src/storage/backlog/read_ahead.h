// Keeps many reads of the volumes in flight, in the order of their offsets. One at a time, a cold
// disk gives fewer extents in a second than a busy host writes.
#pragma once

#include "backlog/cycle.h"

namespace tidemark::backlog {

// Starts reading the first `most_bytes` of `extents`, without waiting.
void start_reading(store::Image& image, std::vector<Extent> extents, std::uint64_t most_bytes);

class ReadAhead {
 public:
  // The reader is about to take `chunk_bytes` of the cycle, from `from` on.
  void keep_ahead_of(store::Image& image, const Cycle& cycle, Place from,
                     std::uint64_t chunk_bytes);

 private:
  CycleId cycle_{};
  Place from_;
  Place started_until_;
};

}  // namespace tidemark::backlog
