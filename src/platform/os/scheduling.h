// How the kernel shares a busy core between a node's threads and the engine beside them.
#pragma once

#include "env/loop.h"

namespace tidemark::os {

// For the calling thread. Needs no privilege, and a kernel that refuses costs only latency.
void schedule_as(env::Priority priority);
void schedule_as_loop();

}  // namespace tidemark::os
