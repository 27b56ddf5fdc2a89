// The source site is lost for good, whatever is under way, and whatever the status says.
#pragma once

#include "simulator/mayhem.h"

namespace tidemark::simulator {

inline constexpr std::string_view kDisaster = "disaster";

// Ends the run. A standby that has committed a cut on unharmed disks must be promotable, and one
// that says so must then serve all that it does not withhold.
Status survive_a_disaster(Mayhem& m);

}  // namespace tidemark::simulator
