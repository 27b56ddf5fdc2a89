// What a journal holds, as its readers see it.
#pragma once

#include <concepts>
#include <cstdint>

#include "base/ids.h"

namespace tidemark::store {

enum class RecordKind : std::uint8_t {
  kWrite = 1,
  kZero = 2,
  kNote = 3,  // The owner's own bytes, in order with the writes. Touches no volume.
};

// Of a record's payload. It is made once, when the bytes enter the group, and travels with them.
enum class Checksum : std::uint64_t {};
Checksum checksum_of(ByteView bytes);
// Adds a change to the one checksum of a list, which starts at zero. Zeroes have none of their own.
std::uint64_t fold_checksum(std::uint64_t folded, const Extent& extent, bool is_zero,
                            Checksum checksum);

struct Payload {
  // NOLINTNEXTLINE(google-explicit-constructor): bytes that come without a checksum get one.
  Payload(const std::convertible_to<ByteView> auto& fresh)
      : bytes(fresh), checksum(checksum_of(bytes)) {}
  Payload(ByteView bytes, Checksum checksum) : bytes(bytes), checksum(checksum) {}

  ByteView bytes;
  Checksum checksum;
};

struct Record {
  Lsn begin{};
  Lsn end{};  // The next record's begin.
  RecordKind kind = RecordKind::kWrite;
  Extent extent;           // For a note, only the length.
  std::uint64_t hash = 0;  // Running: covers this record and all before it.
  Checksum checksum{};
};

// A point in one store's history that can be recognised later, by Store::has_in_history().
struct Position {
  std::uint64_t incarnation = 0;  // Random, for the run of the store that wrote up to here.
  Lsn lsn{};
  std::uint64_t hash = 0;  // Zero when not known.
  friend bool operator==(const Position&, const Position&) = default;
};

}  // namespace tidemark::store
