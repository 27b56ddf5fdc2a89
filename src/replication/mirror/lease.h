// A mirrored shard answers only under a lease; see journal/decisions/lease.md.
//
// A neighbour's answer to a ping shows that its tail was not fenced when the ping left. A takeover
// fences every tail that the key names, so any one of them grants the lease, from that moment.
// No clock shows that a machine was frozen, so a read also waits for the answer to a frame that
// left after it came.
#pragma once

#include "base/units.h"

namespace tidemark::mirror {

enum class Round : std::uint64_t {};  // Each read begins one. A frame serves all that have begun.

inline constexpr Nanos kLease = 3s;  // By Clock::boot(), which counts a suspend.
// From a takeover's seal until another node may answer. The rest is for clocks that differ in rate.
inline constexpr Nanos kLeaseOutwait = kLease + 1s;

}  // namespace tidemark::mirror
