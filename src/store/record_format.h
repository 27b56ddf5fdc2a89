// The bytes of a journal record: a header, the payload, and padding to a multiple of eight.
#pragma once

#include <absl/functional/function_ref.h>

#include <bit>
#include <optional>

#include "store/locator.h"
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
  std::uint32_t unsynced = 0;  // How far before this header the durable mark was.
  Locator locator;
  std::uint64_t seal = 0;  // Binds the fields above to one incarnation and one lsn.
  std::uint64_t hash = 0;

  // Needs no earlier record, so it also recognises a header that lies beyond a damaged one.
  bool is_sealed_for(std::uint64_t incarnation, Lsn lsn) const;
  Lsn durable_mark(Lsn lsn) const;
  bool is_of_record() const;
  std::uint64_t payload_bytes() const;
  std::uint64_t running_hash(ByteView payload, std::uint64_t previous) const;
};
static_assert(sizeof(Header) == 48);

// A place between records, and the running hash there.
struct Boundary {
  Lsn lsn{};
  std::uint64_t hash = 0;
  friend bool operator==(const Boundary&, const Boundary&) = default;
};

// What a writer knows when it adds to the journal.
struct WriterState {
  std::uint64_t incarnation = 0;
  Boundary head;
  Lsn durable{};
};

constexpr std::uint64_t round_up(std::uint64_t value, std::uint64_t unit) {
  return (value + unit - 1) / unit * unit;
}

Record encode_record(const WriterState& writer, RecordKind kind, const Extent& extent,
                     ByteView payload, Bytes& out);
// A header that is no record. It carries the durable mark until the next record replaces it.
void encode_end_mark(const WriterState& writer, Bytes& out);

Header header_at(ByteView bytes);

// Visits the whole, intact records at the front of `bytes`, which lie at `from`, until `visit`
// refuses one. Returns the boundary after the last one taken.
Boundary decode_records(ByteView bytes, Boundary from,
                        absl::FunctionRef<bool(const Record&, const Header&, ByteView)> visit);

}  // namespace tidemark::store
