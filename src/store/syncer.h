// Makes a journal's bytes durable, with two flushes of the disk for each sync: one for the bytes,
// and then one for their witness. Every call blocks.
//
// A small sync is one frame in the log. When a half of the log is full, or a sync is large, the
// whole sectors that the ring lacks go there too, and the frame begins the other half.
// Invariant: no sector is written while it holds the only copy of a durable byte.
#pragma once

#include "base/aligned_buffer.h"
#include "store/frame.h"
#include "store/ring.h"
#include "store/witness.h"

namespace tidemark::store {

// An incarnation gives up the log of the one before. So it begins with a frame that has the parity
// of the newest sectors of the ring, whose file has all up to `head`.
Status guard_newest(const Ring& ring, std::uint64_t key, Lsn tail, Lsn head);

class Syncer {
 public:
  // The ring's file has all up to `head`, and the log has no frame with `key` but the above.
  Syncer(Ring ring, Witness witness, std::uint64_t key, Lsn head);

  // Both fail for good after the first failure.
  Status sync(Lsn head);
  // Puts all that is durable into the ring's file, so that the log can be given up.
  Status settle();

  Lsn durable() const { return durable_; }
  Lsn in_ring() const { return in_ring_; }  // The ring's file has all before this.

 private:
  Status try_sync(Lsn head);
  Status begin_half(Lsn head);
  Status write_frame(const FrameFacts& facts, ByteView ring_parity);

  Ring ring_;
  Witness witness_;
  std::uint64_t key_;
  Lsn durable_;
  Lsn in_ring_;
  std::uint64_t offset_ = 0;  // In the log, of the next frame. Zero before the first.
  std::uint64_t half_end_;
  AlignedBuffer buffer_;
  Status health_;
};

}  // namespace tidemark::store
