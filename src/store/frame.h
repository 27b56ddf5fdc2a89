// What one sync adds to the journal's log: a header, a body, and a parity sector.
// See docs/formats/store.md.
#pragma once

#include <vector>

#include "base/ids.h"
#include "store/parity.h"

namespace tidemark::store {

// The journal is durable up to `to` if the frame is intact, and so is what it wrote to the ring.
struct FrameFacts {
  Lsn before{};  // It was durable up to here when the frame was made.
  Lsn from{};    // The body ends with the journal's bytes from here
  Lsn to{};      // to here.
  // The same sync wrote these whole sectors of the ring. If any, the body starts with their parity.
  Lsn ring_from{};
  Lsn ring_to{};  // Only the log has what follows.
  std::uint64_t ring_sum = 0;

  std::uint64_t ring_parity_bytes() const { return ring_from < ring_to ? kSectorBytes : 0; }
  std::uint64_t frame_bytes() const;
};

// Where the body lies in a buffer of frame_bytes().
std::span<char> body_of(const FrameFacts& facts, std::span<char> frame);
// Completes a frame whose body is filled in, for the place `offset` in a log.
void finish_frame(const FrameFacts& facts, std::uint64_t key, std::uint64_t offset,
                  std::span<char> frame);

struct Frame {
  FrameFacts facts;
  Mending state = Mending::kBroken;
  Bytes body;

  ByteView ring_parity() const { return ByteView(body).substr(0, facts.ring_parity_bytes()); }
  ByteView bytes() const { return ByteView(body).substr(facts.ring_parity_bytes()); }
};

// Every frame with that key whose header is intact or can be mended, by rising `to`.
std::vector<Frame> find_frames(ByteView log, std::uint64_t key);

}  // namespace tidemark::store
