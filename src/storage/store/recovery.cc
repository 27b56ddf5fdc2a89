#include "store/recovery.h"

#include <algorithm>

#include "base/rules.h"
#include "store/first_format.h"
#include "store/lineage.h"
#include "store/second_format.h"

namespace tidemark::store {
namespace {

// A sector that cannot be read is taken from the other copy.
Result<Bytes> read_logs(const Ring& ring) {
  const std::uint64_t both = kLogCopies * ring.log_size();
  const auto read = [&](std::uint64_t at, std::span<char> out) {
    return ring.file().read(ring.log_offset() + at % both, out);
  };
  return read_despite_bad_sectors(both, read,
                                  [&](std::uint64_t at, std::span<char> sector, const Error&) {
                                    return read(at + ring.log_size(), sector);
                                  });
}

// A gap below what any frame calls durable is damage, which the scan of the records finds. Above
// that it is a tear, and the frames beyond it were never answered.
Result<Replayed> replay_log(const Ring& ring, std::uint64_t key, Lsn tail, Lsn durable) {
  const auto logs = read_logs(ring);
  TRY(logs);
  const std::vector<Frame> frames = find_frames(*logs, key);
  Replayed replayed{durable};
  Lsn in_ring{};
  for (const Frame& frame : frames) {
    replayed.end = std::max(replayed.end, frame.facts.before);
    in_ring = std::max(in_ring, frame.facts.ring_to);
  }
  for (const Frame& frame : frames) {
    if (frame.state == Mending::kBroken) continue;
    if (frame.facts.from > std::max(replayed.end, in_ring) && rule_holds("stop-at-a-tear")) {
      continue;
    }
    replayed.end = std::max(replayed.end, frame.facts.to);
    replayed.was_mended |= frame.state == Mending::kMended && frame.facts.to > in_ring;
    if (frame.ring_parity().empty() || frame.facts.ring_to <= tail) continue;
    const Result<Mending> state = secure_ring_part(ring, frame, tail, true);
    TRY(state);
    replayed.was_mended |= *state == Mending::kMended;
  }
  if (!frames.empty()) TRY(copy_to_ring(ring, frames, in_ring, replayed.end));
  return replayed;
}

Result<Replayed> replay(const Ring& ring, const pb::Superblock& superblock, Boundary tail,
                        Lsn durable) {
  if (superblock.log_size() == 0) {
    const Result<Lsn> end = end_of_first_format(ring, superblock, tail, durable);
    TRY(end);
    return Replayed{*end};
  }
  const auto replay_logs = superblock.has_two_logs() ? replay_log : replay_second_format;
  return replay_logs(ring, superblock.log_key(), tail.lsn, durable);
}

// A word that was torn follows a whole sync of this incarnation, which no other word speaks of.
bool may_be_torn(const SyncMark::Testimony& testimony, const pb::Lineage& lineage, Lsn end) {
  const Lsn begun{lineage.first_lsns().empty() ? 0 : *lineage.first_lsns().rbegin()};
  return testimony.gaps == 1 && end > std::max(begun, testimony.durable);
}

}  // namespace

Result<RecoveredJournal> recover_journal(const Ring& ring, SyncMark& sync_mark,
                                         const pb::Superblock& superblock) {
  const pb::Point& checkpoint = superblock.checkpoint();
  RecoveredJournal found{.tail = {Lsn{checkpoint.lsn()}, checkpoint.hash()}};
  if (checkpoint.note_end() != 0) {
    found.notes.push_back({Lsn{checkpoint.note_end()}, checkpoint.note()});
  }
  const auto testimony = sync_mark.read(superblock.log_key());
  TRY(testimony);
  const Lsn durable = std::max({Lsn{superblock.durable()}, found.tail.lsn, testimony->durable});
  const Result<Replayed> replayed = replay(ring, superblock, found.tail, durable);
  TRY(replayed);

  const auto take = [&](const Record& record, const Header& header, ByteView payload) {
    if (!is_in_lineage(superblock.lineage(), record, header)) return false;
    found.records.push_back(record);
    if (record.kind == RecordKind::kNote) found.notes.push_back({record.end, Bytes(payload)});
    return true;
  };
  const Result<Boundary> head =
      ring.scan(found.tail, std::min(replayed->end, found.tail.lsn + ring.capacity()), take);
  TRY(head);
  if (head->lsn != replayed->end) return ring.damaged_at(head->lsn);
  if (testimony->gaps > 0 && !may_be_torn(*testimony, superblock.lineage(), head->lsn)) {
    return fail(
        "{} is damaged, so the journal may have lost its last sync; this copy of the shard must be "
        "rebuilt from another. To take the journal as it is, delete that file",
        sync_mark.path());
  }
  TRY(sync_mark.renew(superblock.log_key(), *testimony));
  found.head = *head;
  found.was_mended = replayed->was_mended;
  return found;
}

}  // namespace tidemark::store
