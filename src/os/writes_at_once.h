// Hands the device two direct writes together, so that they take the time of one. Blocks.
#pragma once

#include <array>

#include "base/units.h"

namespace tidemark::os {

// Gives zero once both are complete, or else an errno. Neither is under way when it returns.
int write_at_once(int descriptor, std::array<std::uint64_t, 2> offsets, ByteView data);

}  // namespace tidemark::os
