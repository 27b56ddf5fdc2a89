#include "store/recovery.h"

#include <algorithm>

#include "base/rules.h"
#include "store/lineage.h"
#include "store/mend.h"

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
  const std::uint64_t incarnation = newest_incarnation(superblock.lineage());
  for (found.head = found.tail;;) {
    const Result<Boundary> head = ring.scan(found.head, limit, take);
    TRY(head);
    if (!found.mended.empty() && *head == found.head) return ring.damaged_at(head->lsn);
    found.head = *head;

    const Result<bool> has_hole =
        was_durable_beyond(ring, incarnation, head->lsn, limit + kRecordAlignment);
    TRY(has_hole);
    if (*has_hole || head->lsn < known_durable) return ring.damaged_at(head->lsn);

    // A power cut can take all that vouches for the last sync.
    if (!rule_holds("mend-the-last-sync")) break;
    const Result<bool> is_mended = mend_record(ring, *head, limit, incarnation);
    TRY(is_mended);
    if (!*is_mended) break;
    found.mended.push_back(head->lsn);
  }
  TRY(make_durable(ring, known_durable, found.head.lsn));
  return found;
}

}  // namespace tidemark::store
