#include "store/record_format.h"

#include <xxhash.h>
#if __has_include(<xxh_x86dispatch.h>) && defined(__x86_64__)
#include <xxh_x86dispatch.h>  // The same hashes, with the widest vectors that the processor has.
#endif

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>
#include <limits>

namespace tidemark::store {
namespace {

constexpr std::uint8_t kEndMarkKind = 4;
constexpr std::uint32_t kUnknownUnsynced = std::numeric_limits<std::uint32_t>::max();

std::uint64_t seal_of(const Header& header, std::uint64_t incarnation, Lsn lsn) {
  std::array<std::uint64_t, 5> words{std::to_underlying(lsn)};
  std::memcpy(&words[1], &header, offsetof(Header, seal));
  return XXH3_64bits_withSeed(words.data(), sizeof words, incarnation);
}

Header sealed_header(const WriterState& writer, std::uint8_t kind, const Extent& extent,
                     Locator locator) {
  Header header;
  header.offset = extent.offset;
  header.length = extent.length;
  header.kind = kind;
  header.volume = std::to_underlying(extent.volume);
  header.unsynced = static_cast<std::uint32_t>(
      std::min<std::uint64_t>(writer.head.lsn - writer.durable, kUnknownUnsynced));
  header.locator = locator;
  header.seal = seal_of(header, writer.incarnation, writer.head.lsn);
  return header;
}

void append_header(const Header& header, Bytes& out) {
  out.append(reinterpret_cast<const char*>(&header), sizeof header);
}

std::uint64_t record_size(std::uint64_t payload_bytes) {
  return sizeof(Header) + round_up(payload_bytes, kRecordAlignment);
}

}  // namespace

bool Header::is_sealed_for(std::uint64_t incarnation, Lsn lsn) const {
  return kind != 0 && kind <= kEndMarkKind && seal == seal_of(*this, incarnation, lsn);
}

Lsn Header::durable_mark(Lsn lsn) const {
  const bool is_known = unsynced != kUnknownUnsynced && unsynced <= std::to_underlying(lsn);
  return is_known ? Lsn{std::to_underlying(lsn) - unsynced} : Lsn{};
}

bool Header::is_of_record() const { return kind != 0 && kind < kEndMarkKind; }

std::uint64_t Header::payload_bytes() const {
  return kind == std::to_underlying(RecordKind::kZero) ? 0 : length;
}

std::uint64_t Header::running_hash(ByteView payload, std::uint64_t previous) const {
  Header hashed = *this;
  hashed.hash = XXH3_64bits(payload.data(), payload.size());
  return XXH3_64bits_withSeed(&hashed, sizeof hashed, previous);
}

Record encode_record(const WriterState& writer, RecordKind kind, const Extent& extent,
                     ByteView payload, Bytes& out) {
  Header header = sealed_header(writer, std::to_underlying(kind), extent, locator_of(payload));
  header.hash = header.running_hash(payload, writer.head.hash);
  const std::uint64_t size = record_size(payload.size());
  append_header(header, out);
  out.append(payload);
  out.append(size - sizeof header - payload.size(), '\0');
  return {writer.head.lsn, writer.head.lsn + size, kind, extent, header.hash};
}

void encode_end_mark(const WriterState& writer, Bytes& out) {
  append_header(sealed_header(writer, kEndMarkKind, {}, {}), out);
}

Header header_at(ByteView bytes) {
  Header header;
  std::memcpy(&header, bytes.data(), sizeof header);
  return header;
}

Boundary decode_records(ByteView bytes, Boundary from,
                        absl::FunctionRef<bool(const Record&, const Header&, ByteView)> visit) {
  while (bytes.size() >= sizeof(Header)) {
    const Header header = header_at(bytes);
    if (!header.is_of_record()) break;
    const auto kind = static_cast<RecordKind>(header.kind);
    const std::uint64_t size = record_size(header.payload_bytes());
    if (size > bytes.size()) break;
    const ByteView payload = bytes.substr(sizeof header, header.payload_bytes());
    if (header.hash != header.running_hash(payload, from.hash)) break;
    const Extent extent{VolumeId{header.volume}, header.offset, header.length};
    if (!visit({from.lsn, from.lsn + size, kind, extent, header.hash}, header, payload)) break;
    from = {from.lsn + size, header.hash};
    bytes.remove_prefix(size);
  }
  return from;
}

}  // namespace tidemark::store
