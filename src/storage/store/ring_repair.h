// What a recovery does to the ring with the frames that it has found. Every call blocks.
#pragma once

#include "store/frame.h"
#include "store/ring.h"

namespace tidemark::store {

// Where a journal ends, by its log. The ring's file has all that the log had before that, durably.
struct Replayed {
  Lsn end{};
  bool was_mended = false;  // A sector was bad, or the only one that a torn sync lacked.
};

// A bad sector may also refuse to be read. `stand_in` is then asked to fill it in, with the cause.
Result<Bytes> read_despite_bad_sectors(
    std::uint64_t length, absl::FunctionRef<Status(std::uint64_t, std::span<char>)> read,
    absl::FunctionRef<Status(std::uint64_t, std::span<char>, const Error&)> stand_in);
// Parity can stand in for one, so that one is left zero.
Result<Bytes> read_despite_one_sector(
    std::uint64_t length, absl::FunctionRef<Status(std::uint64_t, std::span<char>)> read);

// Checks the sectors whose parity the frame has, and mends one. Unless they are known to have been
// durable they are written again, since after a failed sync a cache may show what the disk lacks.
Result<Mending> secure_ring_part(const Ring& ring, const Frame& frame, Lsn tail, bool was_durable);

// Copies what the frames have between a sector's beginning and `to` into the ring. A broken frame
// leaves a gap, for the scan of the records to judge.
Status copy_to_ring(const Ring& ring, std::span<const Frame> frames, Lsn from, Lsn to);

}  // namespace tidemark::store
