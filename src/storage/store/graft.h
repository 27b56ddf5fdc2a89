// Lets a rebuilt store go on where a lost one ended, so that positions never fall.
#pragma once

#include "store/store.h"

namespace tidemark::store {

// The store in `folder` must have been closed while may_be_grafted(). Atomically and durably, it
// gets `state`, and a history that ends at `end`: from then on every position up to there counts as
// its own, unless the lost store's `run_ends` rule it out. Their newest run may have gone on since.
// Blocks.
Status graft(env::Env env, const std::string& folder, const Position& end, const Bytes& state,
             std::vector<Position> run_ends = {});

}  // namespace tidemark::store
