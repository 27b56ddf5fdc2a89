// Machines that the group has replaced or removed, and that run all the same. None may answer for a
// volume that it has lost.
#pragma once

#include "simulator/mayhem.h"

namespace tidemark::simulator {

// The node gets a new machine, which is not yet started. The old one hangs or is cut off, may come
// back, and is switched off some time after Mayhem::is_rebuilding has ended.
void replace_living_host(Mayhem& m, const std::string& node);
// It boots again after the reload that removed it. `parts` are those from before.
void bring_back_removed_host(Mayhem& m, Chore& chore, const std::string& node, const Parts& parts);

}  // namespace tidemark::simulator
