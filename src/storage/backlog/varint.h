// The integer encodings that extent sets and the change log share.
#pragma once

#include <cstdint>

namespace tidemark::backlog {

inline constexpr std::uint64_t kMaxOffset = std::uint64_t{1} << 60;

// LEB128. `out` is a container of chars.
void put_varint(auto& out, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) out.push_back(static_cast<char>(value | 0x80));
  out.push_back(static_cast<char>(value));
}

// Never reads at or past `end`.
inline std::uint64_t get_varint(const char*& at, const char* end) {
  std::uint64_t value = 0;
  for (int shift = 0; at != end && shift < 64; shift += 7) {
    const auto byte = static_cast<std::uint8_t>(*at++);
    value |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) break;
  }
  return value;
}

// A size below 2^62, with its unit in the low two bits: bytes (0), 512 bytes (2) or 4 KiB (3).
constexpr std::uint64_t pack_size(std::uint64_t size) {
  if (size % 4096 == 0) return size >> 10 | 3;
  if (size % 512 == 0) return size >> 7 | 2;
  return size << 2;
}

constexpr std::uint64_t unpack_size(std::uint64_t packed) {
  constexpr std::uint32_t kShiftByUnit = 0x0c090000;
  return packed >> 2 << (kShiftByUnit >> (packed % 4 * 8) & 0xff);
}

}  // namespace tidemark::backlog
