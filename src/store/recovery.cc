#include "store/recovery.h"

#include <algorithm>

#include "base/rules.h"
#include "store/lineage.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kChunkBytes = 512 * kKiB;
// The search for headers beyond the end gives up after this much without one.
constexpr std::uint64_t kWidestGapBytes = 4 * kMiB;

// Whether a header in [end, limit) was written when the journal was durable beyond `end`.
Result<bool> was_durable_beyond(const Ring& ring, std::uint64_t incarnation, Lsn end, Lsn limit) {
  Bytes chunk;
  Lsn last_header = end;
  for (Lsn at = end; at < limit && at < last_header + kWidestGapBytes; at = at + kChunkBytes) {
    chunk.resize(std::min(kChunkBytes, limit - at) + sizeof(Header));
    TRY(ring.read(at, chunk));
    for (std::size_t skip = 0; skip + sizeof(Header) < chunk.size(); skip += kRecordAlignment) {
      const Header header = header_at(ByteView(chunk).substr(skip));
      if (!header.is_sealed_for(incarnation, at + skip)) continue;
      last_header = at + skip;
      if (header.durable_mark(last_header) > end) return true;
    }
  }
  return false;
}

// After a failed sync the cache may show bytes that the disk lacks and that no later sync would
// write, so they are written again.
Status make_durable(const Ring& ring, Lsn from, Lsn to) {
  Bytes chunk;
  for (Lsn at = from; at < to; at = at + chunk.size()) {
    chunk.resize(std::min(kChunkBytes, to - at));
    TRY(ring.read(at, chunk));
    TRY(ring.write(at, chunk));
  }
  return ring.sync();
}

}  // namespace

Result<RecoveredJournal> recover_journal(const Ring& ring, const pb::Superblock& superblock) {
  const pb::Point& checkpoint = superblock.checkpoint();
  RecoveredJournal found{.tail = {Lsn{checkpoint.lsn()}, checkpoint.hash()}};
  if (checkpoint.note_end() != 0) {
    found.notes.push_back({Lsn{checkpoint.note_end()}, checkpoint.note()});
  }

  Lsn known_durable = std::max(Lsn{superblock.durable()}, found.tail.lsn);
  const auto take = [&](const Record& record, const Header& header, ByteView payload) {
    if (rule_holds("record-incarnation") &&
        !header.is_sealed_for(writer_up_to(superblock.lineage(), record.end), record.begin)) {
      return false;
    }
    known_durable = std::max(known_durable, header.durable_mark(record.begin));
    found.records.push_back(record);
    if (record.kind == RecordKind::kNote) found.notes.push_back({record.end, Bytes(payload)});
    return true;
  };
  const Lsn limit = found.tail.lsn + ring.capacity();
  const Result<Boundary> head = ring.scan(found.tail, limit, take);
  TRY(head);
  found.head = *head;

  const Result<bool> has_hole = was_durable_beyond(ring, newest_incarnation(superblock.lineage()),
                                                   head->lsn, limit + kRecordAlignment);
  TRY(has_hole);
  if (*has_hole || head->lsn < known_durable) return ring.damaged_at(head->lsn);
  TRY(make_durable(ring, known_durable, head->lsn));
  return found;
}

}  // namespace tidemark::store
