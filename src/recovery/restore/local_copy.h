// What a restore takes from a lost shard's local copy for good: the volumes of which no cut is
// whole. The restored owner would otherwise overwrite what may be their only copy. No I/O.
#pragma once

#include "restore/plan.h"

namespace tidemark::restore {

// `plan` is complete as far as images go. The volumes stay unsound, as that copy is at no cut.
void take_from_local_copy(const ShardFacts& facts, ShardPlan& plan);

}  // namespace tidemark::restore
