// A host of the east goes away for a while, and an operator uses `detach` or `restore`. Either way
// the east must end with every acknowledged write, and the west must protect every volume again.
#pragma once

#include "lab/chaos_plan.h"
#include "lab/examiner.h"

namespace tidemark::lab {

// Gives how it ended, such as "was detached".
Result<std::string> play_host_loss(const HostLoss& loss, const workload::Phase& load,
                                   const Lab& lab, Examiner& examiner);

}  // namespace tidemark::lab
