// Keeps a machine's stream from another place, for tests that need a shard that cannot ship.
#pragma once

#include "fake/network.h"

namespace tidemark::fake {

// A mere partition would be got round by way of a neighbour. So until heal_all(), no neighbour
// carries for this machine either.
inline void strand(Network& network, const std::string& machine, const std::string& place) {
  network.block(machine, "carry");
  network.partition(machine, place);
}

}  // namespace tidemark::fake
