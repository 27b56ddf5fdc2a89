// Damage to records between two nodes, past TLS: as bad memory or a bug at either end would do it.
#pragma once

#include "simulator/mayhem.h"

namespace tidemark::simulator {

// On later channels, flips a bit in that share of the batches and mirrored runs that a node sends.
// `on_flip` hears of each. A chance of zero ends it.
void corrupt_records(Cluster& cluster, double chance,
                     Callback<const fake::Network::Route&> on_flip = {});

void corrupt_records_for_a_while(Mayhem& m);

}  // namespace tidemark::simulator
