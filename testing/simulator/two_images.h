// Runs that begin with two images, so that every other strike meets them.
#pragma once

#include "simulator/mayhem.h"

namespace tidemark::simulator {

inline constexpr std::string_view kLeaveBehind = "leave-behind";

// Keeps one or two source hosts out of the commits, and runs the world until they are left behind.
// They return during the later strikes, or when all is healed.
void leave_hosts_behind(Mayhem& m);

extern const Strike kPromoteEitherImage;

}  // namespace tidemark::simulator
