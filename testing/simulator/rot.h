// Strikes at volume files: rot, and files that go back or vanish, while their node runs or not.
//
// No reader may ever be given a wrong byte. Once the faults end, every copy must be whole again.
// A block is overwritten for that only if no copy has it.
#pragma once

#include "simulator/mayhem.h"

namespace tidemark::simulator {

void rot_volume(Mayhem& m);
void swap_volume(Mayhem& m);

}  // namespace tidemark::simulator
