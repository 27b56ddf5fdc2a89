// What one sync adds to the journal's log, in each of its two copies: a header and a body.
// See docs/formats/store.md.
#pragma once

#include <vector>

#include "base/ids.h"
#include "store/parity.h"

namespace tidemark::store {

inline constexpr std::uint64_t kLogCopies = 2;

// Even a frame whose body is broken tells the truth in `before` and `ring_to`.
struct FrameFacts {
  Lsn before{};  // The journal was durable up to here when the frame was made.
  Lsn from{};    // The body ends with the journal's bytes from here
  Lsn to{};      // to here.
  // The body starts with the parity of these whole sectors of the ring, if there are any.
  Lsn ring_from{};
  Lsn ring_to{};  // The ring's file had all before this durably.
  std::uint64_t ring_sum = 0;

  std::uint64_t ring_parity_bytes() const { return ring_from < ring_to ? kSectorBytes : 0; }
  std::uint64_t body_bytes() const { return ring_parity_bytes() + (to - from); }
  std::uint64_t frame_bytes() const;
  // With the ring, it has all that any earlier frame has.
  bool stands_alone() const { return from <= ring_to; }
};

struct FrameHeader {
  std::uint64_t seal = 0;
  std::uint64_t sum = 0;  // Of the body.
  FrameFacts facts;

  // Of the rest of the header, for the place `offset` in a log.
  std::uint64_t seal_for(std::uint64_t key, std::uint64_t offset) const;
};

// With a parity, and the bytes of less than a sector.
inline constexpr std::uint64_t kShortFrameBytes = 3 * kSectorBytes;

// Where the body lies in a buffer of frame_bytes().
std::span<char> body_of(const FrameFacts& facts, std::span<char> frame);
// Completes a frame whose body is filled in, for the place `offset` in a log.
void finish_frame(const FrameFacts& facts, std::uint64_t key, std::uint64_t offset,
                  std::span<char> frame);

struct Frame {
  FrameFacts facts;
  Mending state = Mending::kBroken;  // kMended: a copy is damaged.
  Bytes body;

  ByteView ring_parity() const { return ByteView(body).substr(0, facts.ring_parity_bytes()); }
  ByteView bytes() const { return ByteView(body).substr(facts.ring_parity_bytes()); }
};

// Every frame with that key whose header is intact in either copy, by rising `to`.
// `logs` is one copy and then the other.
std::vector<Frame> find_frames(ByteView logs, std::uint64_t key);

}  // namespace tidemark::store
