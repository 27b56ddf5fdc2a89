// The bytes on a mirror's lane; see docs/formats/mirror.md.
#pragma once

#include "base/ids.h"
#include "base/units.h"
#include "mirror/lease.h"

namespace tidemark::mirror {

inline constexpr std::uint32_t kLaneVersion = 3;  // In the `open` of a tail.

// A voucher for each record follows it in a frame's head. The records are the body.
struct RunHead {
  enum class Kind : std::uint64_t { kNoRun, kEndsInAWrite, kWhole };

  Kind kind = Kind::kNoRun;
  Lsn begin{};
  std::uint64_t hash = 0;  // The journal's running hash there.
  Lsn trim{};              // Records before this may go.
  Lsn durable{};           // On the shard's own disk.
  Round round{};           // The last that had begun when the frame left.
};
static_assert(sizeof(RunHead) == 48);

struct Ack {
  Lsn received{};
  Lsn end{};      // Of the last whole run.
  Round round{};  // Of the frame that it answers.
};
static_assert(sizeof(Ack) == 24);

// Little-endian, like the journal's headers.
template <typename Fixed>
ByteView bytes_of(const Fixed& fixed) {
  return {reinterpret_cast<const char*>(&fixed), sizeof fixed};
}

template <typename Fixed>
Fixed from_bytes(ByteView at_least_enough) {
  Fixed fixed{};
  at_least_enough.copy(reinterpret_cast<char*>(&fixed), sizeof fixed);
  return fixed;
}

}  // namespace tidemark::mirror
