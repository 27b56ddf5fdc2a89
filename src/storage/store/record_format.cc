#include "store/record_format.h"

#include <xxhash.h>
#if __has_include(<xxh_x86dispatch.h>) && defined(__x86_64__)
#include <xxh_x86dispatch.h>  // The same hashes, with the widest vectors that the processor has.
#endif

#include <array>
#include <cstddef>
#include <cstring>

namespace tidemark::store {
namespace {

std::uint64_t seal_of(const Header& header, std::uint64_t incarnation, Lsn lsn) {
  std::array<std::uint64_t, 5> words{std::to_underlying(lsn)};
  std::memcpy(&words[1], &header, offsetof(Header, seal));
  return XXH3_64bits_withSeed(words.data(), sizeof words, incarnation);
}

std::uint64_t running_hash(Header header, Checksum payload, std::uint64_t previous) {
  header.hash = std::to_underlying(payload);
  return XXH3_64bits_withSeed(&header, sizeof header, previous);
}

}  // namespace

Checksum checksum_of(ByteView bytes) { return Checksum{XXH3_64bits(bytes.data(), bytes.size())}; }

std::uint64_t fold_checksum(std::uint64_t folded, const Extent& extent, bool is_zero,
                            Checksum checksum) {
  const std::array<std::uint64_t, 4> words{std::to_underlying(extent.volume), extent.offset,
                                           extent.length,
                                           is_zero ? 0 : std::to_underlying(checksum)};
  return XXH3_64bits_withSeed(words.data(), sizeof words, folded);
}

bool Header::is_sealed_for(std::uint64_t incarnation, Lsn lsn) const {
  return kind != 0 && seal == seal_of(*this, incarnation, lsn);
}

std::uint64_t Header::payload_bytes() const {
  return kind == std::to_underlying(RecordKind::kZero) ? 0 : length;
}

Record encode_record(std::uint64_t incarnation, Boundary at, RecordKind kind, const Extent& extent,
                     Payload payload, absl::FunctionRef<void(ByteView)> out) {
  Header header;
  header.offset = extent.offset;
  header.length = extent.length;
  header.kind = std::to_underlying(kind);
  header.volume = std::to_underlying(extent.volume);
  header.seal = seal_of(header, incarnation, at.lsn);
  header.hash = running_hash(header, payload.checksum, at.hash);
  const std::uint64_t size = record_size(payload.bytes.size());
  constexpr std::array<char, kRecordAlignment> kPadding{};
  out(header.bytes());
  out(payload.bytes);
  out({kPadding.data(), size - sizeof header - payload.bytes.size()});
  return {at.lsn, at.lsn + size, kind, extent, header.hash, payload.checksum};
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
    const auto kind = static_cast<RecordKind>(header.kind);
    const std::uint64_t size = record_size(header.payload_bytes());
    if (kind < RecordKind::kWrite || kind > RecordKind::kNote || size > bytes.size()) break;
    const Payload payload(bytes.substr(sizeof header, header.payload_bytes()));
    if (header.hash != running_hash(header, payload.checksum, from.hash)) break;
    const Extent extent{VolumeId{header.volume}, header.offset, header.length};
    const Record record{from.lsn, from.lsn + size, kind, extent, header.hash, payload.checksum};
    if (!visit(record, header, payload.bytes)) break;
    from = {record.end, record.hash};
    bytes.remove_prefix(size);
  }
  return from;
}

}  // namespace tidemark::store
