#include "store/ring_repair.h"

#include <algorithm>

namespace tidemark::store {
namespace {

constexpr int kReadAttempts = 3;

Result<Bytes> read_ring(const Ring& ring, Lsn from, Lsn to) {
  return read_despite_one_sector(
      round_up(to - from, kSectorBytes),
      [&](std::uint64_t at, std::span<char> out) { return ring.read(from + at, out); });
}

}  // namespace

Result<Bytes> read_despite_bad_sectors(
    std::uint64_t length, absl::FunctionRef<Status(std::uint64_t, std::span<char>)> read,
    absl::FunctionRef<Status(std::uint64_t, std::span<char>, const Error&)> stand_in) {
  Bytes bytes(length, '\0');
  if (read(0, bytes)) return bytes;
  for (std::uint64_t at = 0; at < length; at += kSectorBytes) {
    const std::span<char> sector(&bytes[at], kSectorBytes);
    Status status = read(at, sector);
    for (int tried = 1; !status && tried < kReadAttempts; ++tried) status = read(at, sector);
    if (!status) TRY(stand_in(at, sector, status.error()));
  }
  return bytes;
}

Result<Bytes> read_despite_one_sector(
    std::uint64_t length, absl::FunctionRef<Status(std::uint64_t, std::span<char>)> read) {
  bool has_gap = false;
  return read_despite_bad_sectors(
      length, read, [&](std::uint64_t, std::span<char> sector, const Error& cause) -> Status {
        if (std::exchange(has_gap, true)) return std::unexpected(cause);
        std::ranges::fill(sector, '\0');
        return {};
      });
}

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

Status copy_to_ring(const Ring& ring, std::span<const Frame> frames, Lsn from, Lsn to) {
  if (to <= from) return {};
  auto bytes = read_ring(ring, from, to);
  TRY(bytes);
  bool has_copied = false;
  for (const Frame& frame : frames) {
    const Lsn first = std::max(from, frame.facts.from);
    const Lsn last = std::min(to, frame.facts.to);
    if (frame.state == Mending::kBroken || last <= first) continue;
    frame.bytes().copy(&(*bytes)[first - from], last - first, first - frame.facts.from);
    has_copied = true;
  }
  if (!has_copied) return {};  // The ring may have the only copy, which a write could tear.
  return ring.store(from, std::move(*bytes));
}

}  // namespace tidemark::store
