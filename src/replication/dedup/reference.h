// A reference stands for a run of one piece's bytes, and names a place where the standby holds the
// same once it has taken every earlier piece of the channel. See docs/formats/shipping.md.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "backlog/chain.h"
#include "dedup/references.pb.h"

namespace tidemark::dedup {

using backlog::Piece;

// What a reference names is whole cells, counted from the start of its volume.
inline constexpr std::uint64_t kCellBytes = 128;
// The standby keeps this much of the newest data in memory, and reads the rest from its volumes.
constexpr std::uint64_t window_bytes(std::uint64_t journal_bytes) {
  return std::min(32 * kMiB, journal_bytes / 4);
}

struct Reference {
  std::uint64_t at = 0;  // In the batch's data.
  Extent from;
  std::uint64_t end() const { return at + from.length; }
  friend bool operator==(const Reference&, const Reference&) = default;
};

// They are in order, and do not overlap.
proto::References to_wire(std::span<const Reference> references);
// The list may come from anywhere. Those given lie within `data_bytes`, in order.
Result<std::vector<Reference>> from_wire(const proto::References& list, std::uint64_t data_bytes);

}  // namespace tidemark::dedup
