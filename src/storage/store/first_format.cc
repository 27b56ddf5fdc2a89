#include "store/first_format.h"

#include <algorithm>

#include "store/lineage.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kChunkBytes = 512 * kKiB;
// The search for headers beyond the end gives up after this much without one.
constexpr std::uint64_t kWidestGapBytes = 4 * kMiB;

Lsn durable_mark(const Header& header, Lsn lsn) {
  const bool is_known = header.unsynced != UINT32_MAX && header.unsynced <= std::to_underlying(lsn);
  return is_known ? Lsn{std::to_underlying(lsn) - header.unsynced} : Lsn{};
}

// The furthest durable mark of the headers in [end, limit].
Result<Lsn> durable_mark_beyond(const Ring& ring, std::uint64_t incarnation, Lsn end, Lsn limit) {
  Bytes chunk;
  Lsn last_header = end;
  Lsn durable{};
  for (Lsn at = end; at <= limit && at < last_header + kWidestGapBytes; at = at + kChunkBytes) {
    chunk.resize(std::min(kChunkBytes, limit - at + kRecordAlignment) + sizeof(Header));
    TRY(ring.read(at, chunk));
    for (std::size_t skip = 0; skip + sizeof(Header) < chunk.size(); skip += kRecordAlignment) {
      const Header header = header_at(ByteView(chunk).substr(skip));
      if (!header.is_sealed_for(incarnation, at + skip)) continue;
      last_header = at + skip;
      durable = std::max(durable, durable_mark(header, last_header));
    }
  }
  return durable;
}

}  // namespace

Result<Lsn> end_of_first_format(const Ring& ring, const pb::Superblock& superblock, Boundary tail,
                                Lsn durable) {
  const Lsn limit = tail.lsn + ring.capacity();
  const Result<Boundary> head =
      ring.scan(tail, limit, [&](const Record& record, const Header& header, ByteView) {
        if (!is_in_lineage(superblock.lineage(), record, header)) return false;
        durable = std::max(durable, durable_mark(header, record.begin));
        return true;
      });
  TRY(head);
  const Result<Lsn> mark =
      durable_mark_beyond(ring, newest_incarnation(superblock.lineage()), head->lsn, limit);
  TRY(mark);
  durable = std::max(durable, *mark);
  if (head->lsn < durable) return ring.damaged_at(head->lsn);

  // After a failed sync a cache may show bytes that the disk lacks, so they are written again.
  Bytes chunk;
  for (Lsn at = sector_of(durable); durable < head->lsn && at < head->lsn; at = at + chunk.size()) {
    chunk.resize(std::min(kChunkBytes, round_up(head->lsn - at, kPageBytes)));
    TRY(ring.read(at, chunk));
    TRY(ring.write(at, chunk));
  }
  TRY(ring.file().sync());
  return head->lsn;
}

}  // namespace tidemark::store
