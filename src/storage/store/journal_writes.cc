#include "store/journal_writes.h"

#include <algorithm>
#include <cerrno>

#include "base/rules.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kMostKeptBufferBytes = 1 * kMiB;
constexpr std::uint64_t kMostGuardedBytes = 4 * kMiB;  // Well over a log.

Lsn at_most_before(Lsn end, std::uint64_t bytes) {
  return Lsn{std::max(std::to_underlying(end), bytes) - bytes};
}

}  // namespace

void Filled::add(ByteView sectors) {
  if (sectors.empty()) return;
  parity.resize(kSectorBytes);
  add_to_parity(parity, sectors);
  sum += sum_of_sectors(sectors, (to - from) / kSectorBytes);
  to = to + sectors.size();
}

Result<Filled> fill_ring(const Ring& ring, Filled filled, Lsn to, std::uint64_t step_bytes,
                         AlignedBuffer& buffer) {
  // Anything older has left the journal, and would be overwritten by these very writes.
  if (const Lsn oldest = at_most_before(to, ring.capacity()); filled.from < oldest) {
    filled = Filled::nothing_at(std::max(filled.to, oldest));
  }
  AlignedBuffer for_a_flood;
  AlignedBuffer& room = to - filled.to > kMostKeptBufferBytes ? for_a_flood : buffer;
  while (filled.to < to) {
    const std::span<char> out = room.get(std::min(step_bytes, to - filled.to));
    const ByteView sectors(out.data(), out.size());
    TRY(ring.read(filled.to, out));
    TRY(as_repeatable(ring.write(filled.to, sectors)));
    filled.add(sectors);
  }
  TRY(ring.file().sync());
  return filled;
}

Status write_frame(const Ring& ring, std::uint64_t key, std::uint64_t offset,
                   const FrameFacts& facts, ByteView ring_parity, AlignedBuffer& buffer) {
  const std::span<char> frame = buffer.get(facts.frame_bytes());
  const std::span<char> body = body_of(facts, frame);
  ring_parity.copy(body.data(), ring_parity.size());
  TRY(ring.read(facts.from, body.subspan(ring_parity.size())));
  finish_frame(facts, key, offset, frame);
  const std::uint64_t first = ring.log_offset() + offset;
  const std::array offsets{first, first + ring.log_size()};
  const ByteView bytes(frame.data(), frame.size());
  Status durable = ring.file().write_twice_durably(offsets, bytes);
  if (durable || durable.error().code != ENOSPC) return durable;
  // Tells a write that found no room from a sync that failed.
  for (const std::uint64_t at : offsets) TRY(as_repeatable(ring.file().write(at, bytes)));
  return durable;
}

Status begin_log(const Ring& ring, std::uint64_t key, Lsn tail, Lsn head) {
  if (tail >= head || !rule_holds("guard-what-a-recovery-copied")) return {};
  const Lsn last = sector_of(head);
  const Lsn first = std::max(sector_of(tail), at_most_before(last, kMostGuardedBytes));
  Bytes sectors(last - first, '\0');
  // What cannot be read is for whoever needs those records to judge.
  const bool is_read = ring.read(first, sectors).has_value();
  Filled newest = Filled::nothing_at(is_read ? first : last);
  if (is_read) newest.add(sectors);
  AlignedBuffer buffer;
  Status begun = write_frame(ring, key, 0, {head, last, head, newest.from, last, newest.sum},
                             newest.parity, buffer);
  if (!begun && begun.error().code == EAGAIN) begun.error().code = ENOSPC;  // It is opened again.
  return begun;
}

}  // namespace tidemark::store
