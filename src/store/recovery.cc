#include "store/recovery.h"

#include <algorithm>

#include "base/rules.h"
#include "store/first_format.h"
#include "store/frame.h"
#include "store/lineage.h"

namespace tidemark::store {
namespace {

constexpr int kReadAttempts = 3;

// A bad sector may also refuse to be read. Parity can stand in for one, so that one is left zero.
Result<Bytes> read_despite_one_sector(
    std::uint64_t length, absl::FunctionRef<Status(std::uint64_t, std::span<char>)> read) {
  Bytes bytes(length, '\0');
  if (read(0, bytes)) return bytes;
  bool has_gap = false;
  for (std::uint64_t at = 0; at < length; at += kSectorBytes) {
    const std::span<char> sector(&bytes[at], kSectorBytes);
    Status status = read(at, sector);
    for (int tried = 1; !status && tried < kReadAttempts; ++tried) status = read(at, sector);
    if (status) continue;
    if (std::exchange(has_gap, true)) TRY(status);
    std::ranges::fill(sector, '\0');
  }
  return bytes;
}

Result<Bytes> read_ring(const Ring& ring, Lsn from, Lsn to) {
  return read_despite_one_sector(
      round_up(to - from, kSectorBytes),
      [&](std::uint64_t at, std::span<char> out) { return ring.read(from + at, out); });
}

// Checks what the frame's sync wrote to the ring. That is written again, since after a failed sync
// a cache may show bytes that the disk lacks.
Result<Mending> secure_ring_part(const Ring& ring, const Frame& frame, Lsn tail, bool was_durable) {
  const FrameFacts& facts = frame.facts;
  if (frame.state == Mending::kBroken || frame.ring_parity().empty() || facts.ring_to <= tail) {
    return frame.state;
  }
  auto sectors = read_ring(ring, facts.ring_from, facts.ring_to);
  TRY(sectors);
  const Bytes found = *sectors;
  const Mending state = mend_sectors(*sectors, frame.ring_parity(), facts.ring_sum);
  if (state == Mending::kMended) {
    const Lsn at =
        sector_of(facts.ring_from + (std::ranges::mismatch(found, *sectors).in1 - found.begin()));
    // Behind the tail, the sector may belong to the next lap.
    if (at < sector_of(tail) && was_durable) return frame.state;
    // On its own, so that the parity is free again before the rest is touched.
    TRY(ring.store(at, sectors->substr(at - facts.ring_from, kSectorBytes)));
  }
  if (state != Mending::kBroken && !was_durable) TRY(ring.write(facts.ring_from, *sectors));
  return state;
}

// Copies what only the log has into the ring. A broken frame leaves a gap, for the scan to judge.
Status copy_to_ring(const Ring& ring, const std::vector<Frame>& frames) {
  const FrameFacts& last = frames.back().facts;
  auto bytes = read_ring(ring, last.ring_to, last.to);
  TRY(bytes);
  bool has_copied = false;
  for (const Frame& frame : frames) {
    if (frame.state == Mending::kBroken || frame.facts.from < last.ring_to) continue;
    std::ranges::copy(frame.bytes(), &(*bytes)[frame.facts.from - last.ring_to]);
    has_copied = true;
  }
  if (!has_copied) return {};  // The ring may have the only copy, which a write could tear.
  return ring.store(last.ring_to, std::move(*bytes));
}

// Gives the journal's end.
Result<Lsn> replay_log(const Ring& ring, std::uint64_t key, Lsn tail, Lsn durable,
                       bool& was_mended) {
  const auto log =
      read_despite_one_sector(ring.log_size(), [&](std::uint64_t at, std::span<char> out) {
        return ring.file().read(ring.log_offset() + at, out);
      });
  TRY(log);
  std::vector<Frame> frames = find_frames(*log, key);
  for (const Frame& frame : frames) durable = std::max(durable, frame.facts.before);
  for (; !frames.empty(); frames.pop_back()) {
    const bool was_durable = frames.back().facts.to <= durable;
    const Result<Mending> state = secure_ring_part(ring, frames.back(), tail, was_durable);
    TRY(state);
    if (*state == Mending::kBroken && !was_durable) continue;  // The sync was torn.
    was_mended = *state == Mending::kMended || frames.back().state == Mending::kMended;
    // The newest frame may have landed unanswered, and then the last sync is an earlier one.
    for (const Frame& earlier : std::span(frames).first(frames.size() - 1)) {
      const Result<Mending> earlier_state = secure_ring_part(ring, earlier, tail, true);
      TRY(earlier_state);
      was_mended |= *earlier_state == Mending::kMended && !earlier.ring_parity().empty();
    }
    TRY(copy_to_ring(ring, frames));
    return std::max(durable, frames.back().facts.to);
  }
  return durable;
}

// A word that was torn follows a whole sync of this incarnation, which no other word speaks of.
bool may_be_torn(const Witness::Testimony& testimony, const pb::Lineage& lineage, Lsn end) {
  const Lsn begun{lineage.first_lsns().empty() ? 0 : *lineage.first_lsns().rbegin()};
  return testimony.gaps == 1 && end > std::max(begun, testimony.durable);
}

}  // namespace

Result<RecoveredJournal> recover_journal(const Ring& ring, Witness& witness,
                                         const pb::Superblock& superblock) {
  const pb::Point& checkpoint = superblock.checkpoint();
  RecoveredJournal found{.tail = {Lsn{checkpoint.lsn()}, checkpoint.hash()}};
  if (checkpoint.note_end() != 0) {
    found.notes.push_back({Lsn{checkpoint.note_end()}, checkpoint.note()});
  }
  const auto testimony = witness.read(superblock.log_key());
  TRY(testimony);
  const Lsn durable = std::max({Lsn{superblock.durable()}, found.tail.lsn, testimony->durable});
  const Result<Lsn> end =
      superblock.log_size() == 0
          ? end_of_first_format(ring, superblock, found.tail, durable)
          : replay_log(ring, superblock.log_key(), found.tail.lsn, durable, found.was_mended);
  TRY(end);

  const auto take = [&](const Record& record, const Header& header, ByteView payload) {
    if (!is_in_lineage(superblock.lineage(), record, header)) return false;
    found.records.push_back(record);
    if (record.kind == RecordKind::kNote) found.notes.push_back({record.end, Bytes(payload)});
    return true;
  };
  const Result<Boundary> head =
      ring.scan(found.tail, std::min(*end, found.tail.lsn + ring.capacity()), take);
  TRY(head);
  if (head->lsn != *end) return ring.damaged_at(head->lsn);
  if (testimony->gaps > 0 && !may_be_torn(*testimony, superblock.lineage(), *end)) {
    return fail(
        "{} is damaged, so the journal may have lost its last sync; this copy of the shard must be "
        "rebuilt from another. To take the journal as it is, delete that file",
        witness.path());
  }
  TRY(witness.renew(superblock.log_key(), *testimony));
  found.head = *head;
  return found;
}

}  // namespace tidemark::store
