// The bytes of a journal record: a header, the payload, and padding to a multiple of eight.
#pragma once

#include <absl/functional/function_ref.h>

#include <bit>

#include "store/record.h"

namespace tidemark::store {

static_assert(std::endian::native == std::endian::little, "headers are copied as they are");

inline constexpr std::uint64_t kRecordAlignment = 8;
inline constexpr std::uint64_t kMaxNoteBytes = 4 * kKiB;

struct Header {
  std::uint64_t offset = 0;
  std::uint64_t length : 56 = 0;
  std::uint64_t kind : 8 = 0;
  std::uint32_t volume = 0;
  std::uint32_t unsynced = 0;  // This and the next are zero, except in a journal of version 1.
  std::uint64_t sums = 0;
  std::uint64_t seal = 0;  // Binds the fields above to one incarnation and one lsn.
  std::uint64_t hash = 0;

  // Needs no earlier record, so it also recognises a header that lies beyond a damaged one.
  bool is_sealed_for(std::uint64_t incarnation, Lsn lsn) const;
  std::uint64_t payload_bytes() const;
  ByteView bytes() const { return {reinterpret_cast<const char*>(this), sizeof *this}; }
};
static_assert(sizeof(Header) == 48);

// A place between records, and the running hash there.
struct Boundary {
  Lsn lsn{};
  std::uint64_t hash = 0;
  friend bool operator==(const Boundary&, const Boundary&) = default;
};

constexpr std::uint64_t round_up(std::uint64_t value, std::uint64_t unit) {
  return (value + unit - 1) / unit * unit;
}

constexpr std::uint64_t record_size(std::uint64_t payload_bytes) {
  return sizeof(Header) + round_up(payload_bytes, kRecordAlignment);
}

// Passes the bytes of the record that begins `at` to `out`, in pieces.
Record encode_record(std::uint64_t incarnation, Boundary at, RecordKind kind, const Extent& extent,
                     Payload payload, absl::FunctionRef<void(ByteView)> out);

Header header_at(ByteView bytes);

// Visits the whole, intact records at the front of `bytes`, which lie at `from`, until `visit`
// refuses one. Returns the boundary after the last one taken.
Boundary decode_records(ByteView bytes, Boundary from,
                        absl::FunctionRef<bool(const Record&, const Header&, ByteView)> visit);

}  // namespace tidemark::store
