// How long a machine may stall before it is passed over. A shared disk stalls for 1 to 2 s every
// day. That must cost no takeover and no election, while a fault must cost far under 30 s.
#pragma once

#include "base/units.h"

namespace tidemark::site {

inline constexpr Nanos kEverydayStall = 2s;
// With room for the time since the last keep-alive.
inline constexpr Nanos kLongestStall = kEverydayStall + 1s;

}  // namespace tidemark::site
