// Nodes that stay away in random runs, so that their copies are rebuilt with no command.
#pragma once

#include "simulator/mayhem.h"

namespace tidemark::simulator {

inline constexpr std::string_view kHealing = "healing";  // As a kind that a run is made to use.

void fit_for_healing(Shape& shape, fake::Random& random);

// For longer than `rebuild_after`. It may return at any stage of the rebuild, or after that.
void keep_a_node_away(Mayhem& m);
inline constexpr Strike kKeepANodeAway{"keep-a-node-away", 1, keep_a_node_away};

// No shard counts on `lost`, and the status calls each of their copies current. Takes no time.
Status check_protected_without(Cluster& cluster, const std::string& lost);
// A node of a healthy group is lost, nobody acts, and full protection must return. The node is back
// when this returns. It does nothing where that is not owed.
Status regain_protection(Mayhem& m);

}  // namespace tidemark::simulator
