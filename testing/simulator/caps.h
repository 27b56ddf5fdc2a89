// Runs whose link has a bandwidth cap, which an operator changes amid the faults.
#pragma once

#include "simulator/mayhem.h"

namespace tidemark::simulator {

inline constexpr std::string_view kCaps = "caps";

// Above any load's mean rate of writes, so that the standby can catch up.
std::uint64_t draw_cap(fake::Random& random);
// As `tidemark limit`, often to less than the load. Once the faults heal, the config's cap holds.
void keep_changing_the_cap(Mayhem& m);

}  // namespace tidemark::simulator
