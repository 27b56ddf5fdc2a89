// What both ends of the "cut" service agree on, and the checks on what a peer sent.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "cut/cut.pb.h"
#include "cut/grid.h"
#include "env/loop.h"

namespace tidemark::cut {

inline constexpr const char* kService = "cut";
inline constexpr std::uint32_t kVersion = 3;
inline constexpr Nanos kWideBound = 1ms;  // Holds within it do not lengthen the period.
// A patient cut may hold for this long. A node with a wider bound may hold for twice that bound.
inline constexpr Nanos kPatientHold = 20ms;
// A node whose every round trip takes longer is *far*. Its exchanges around a cut would not fit
// into kLongestEvidence, so it vouches by the order of its messages instead.
inline constexpr Nanos kFarRoundTrip = 150ms;
// The widest bounds that are waited for: of any other node, and of a far one.
inline constexpr Nanos kWidestNearBound = 250ms;
inline constexpr Nanos kWidestBound = 2s;

// A backlog keeps only the cuts whose number is a multiple of this, so a patient cut gets one.
inline constexpr std::uint64_t kRoundNumber = 32;

// Nodes spread their probes over at least this long, so that they do not queue at the leader.
constexpr Nanos probe_spread(std::size_t nodes) { return 25us * static_cast<std::int64_t>(nodes); }
Nanos draw_up_to(env::Loop& loop, Nanos most);

// Above the idle period, whose checks then suffice.
inline constexpr Nanos kLongestProbeGap = 300ms;

// The clock assumption: at most one fault lies between two exchanges that are this far apart.
inline constexpr Nanos kLongestEvidence = 1500ms;

// Where `name` is in `names`, to whose end it is added if it is new.
std::uint32_t index_in(std::vector<std::string>& names, const std::string& name);

wire::Grid to_wire(const Grid& grid);
Grid from_wire(const wire::Grid& grid);

// What these return is safe to compute with: no time or number is near an overflow.
Result<wire::ToLeader> parse_to_leader(const Bytes& bytes);
Result<wire::ToMember> parse_to_member(const Bytes& bytes);

}  // namespace tidemark::cut
