// The writes to a journal's file. Each blocks, and is durable when it returns.
// Invariant: no sector is written while it holds the only copy of a durable byte.
#pragma once

#include "base/aligned_buffer.h"
#include "store/frame.h"
#include "store/ring.h"

namespace tidemark::store {

// Whole sectors of the ring, and what a frame needs to mend one of them.
struct Filled {
  Lsn from{};
  Lsn to{};
  std::uint64_t sum = 0;
  Bytes parity;  // Empty if there are none.

  static Filled nothing_at(Lsn lsn) { return {lsn, lsn}; }
  void add(ByteView sectors);
};

// Writes the ring's sectors from the end of `filled` up to `to`, and adds them to it.
Result<Filled> fill_ring(const Ring& ring, Filled filled, Lsn to, std::uint64_t step_bytes,
                         AlignedBuffer& buffer);

// To `offset` in both copies of the log, with one flush.
Status write_frame(const Ring& ring, std::uint64_t key, std::uint64_t offset,
                   const FrameFacts& facts, ByteView ring_parity, AlignedBuffer& buffer);

// An incarnation gives up the log of the one before, when the ring's file has all up to `head`. If
// the journal holds anything, it begins its own log with a short frame. That has the bytes of the
// ring's last sector, which will be written again, and the parity of the newest before it.
Status begin_log(const Ring& ring, std::uint64_t key, Lsn tail, Lsn head);

}  // namespace tidemark::store
