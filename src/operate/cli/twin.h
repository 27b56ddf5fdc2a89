// Keeps a clone of a machine from running beside it. Two runs of a node cannot listen on one
// address, so a start needs a check only if its address is not the one that its folder remembers.
#pragma once

#include "base/result.h"
#include "group/search.h"

namespace tidemark::cli {

// Fails if the node still runs at its former address. Blocks, for up to a second.
Status check_no_twin(const group::Seat& seat);

}  // namespace tidemark::cli
