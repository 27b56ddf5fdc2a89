// The source's end: takes out of each batch what the standby already holds. Use it from one worker,
// for every batch of a channel, in the order that they travel.
#pragma once

#include <set>

#include "dedup/scout.h"
#include "dedup/sketch.h"

namespace tidemark::dedup {

enum class Reach {
  kNothing,
  kWindow,   // Only what the standby has in memory.
  kVolumes,  // Also what it must read.
};

class Finder {
 public:
  explicit Finder(std::uint64_t window_bytes, std::size_t most_blocks = Sketch::kMostBlocks)
      : window_bytes_(window_bytes), most_blocks_(most_blocks) {}

  // Nothing is assumed of a copy but what the new channel sends. It keeps only `volumes`.
  void begin_channel(std::set<VolumeId> volumes, std::uint64_t seed);
  // Closes up `data` over the references. None if nothing in the batch was even searched: the
  // standby then keeps none of it in its window.
  std::optional<proto::References> take_out(std::span<const Piece> pieces, Bytes& data,
                                            Reach reach);

 private:
  std::uint64_t window_bytes_;
  std::size_t most_blocks_;
  std::set<VolumeId> volumes_;
  Scout scout_;  // Outlasts a channel, so that the next one searches from its start.
  std::optional<Sketch> sketch_;
};

}  // namespace tidemark::dedup
