// Anchors are positions that depend only on the bytes there, so a copy of some data has them at the
// same points wherever it lands. Varied data has one in about 256 bytes, and zeroes have none.
#pragma once

#include <bit>
#include <cstring>

#include "base/units.h"

namespace tidemark::dedup {

inline constexpr std::size_t kAnchorBytes = 32;  // What names an anchor, from its position on.

std::uint64_t hash_anchor(const char* at);

// Calls `visit(position)` for each, in order. It looks at 16 positions in one step, and takes at
// most one of them, which bounds the work on data that repeats a short pattern.
void for_each_anchor(ByteView data, auto visit) {
  using Lanes = std::uint8_t __attribute__((vector_size(16)));
  using Halves = std::uint64_t __attribute__((vector_size(16)));
  static_assert(std::endian::native == std::endian::little);
  const auto load = [&](std::size_t at) {
    Lanes lanes;
    std::memcpy(&lanes, data.data() + at, sizeof lanes);
    return lanes;
  };
  for (std::size_t at = 0; at + sizeof(Lanes) + kAnchorBytes <= data.size(); at += sizeof(Lanes)) {
    Lanes mixed = load(at);
    mixed = (mixed + mixed + mixed) ^ load(at + 1);
    mixed = (mixed + mixed + mixed) ^ load(at + 3);
    mixed = (mixed + mixed + mixed) ^ load(at + 6);
    const auto hits = std::bit_cast<Halves>(mixed == 0x5b);
    if ((hits[0] | hits[1]) == 0) continue;
    const int bit = hits[0] != 0 ? std::countr_zero(hits[0]) : 64 + std::countr_zero(hits[1]);
    visit(at + static_cast<std::size_t>(bit) / 8);
  }
}

}  // namespace tidemark::dedup
