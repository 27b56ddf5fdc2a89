// A log's way out that never makes its caller wait: a thread of its own does the writing.
#pragma once

#include <spdlog/common.h>

namespace tidemark::os {

// Lines beyond 1 MiB of unwritten ones are dropped, and the log says how many. Destroying the sink
// waits up to a second for the rest. `descriptor` must stay open.
spdlog::sink_ptr make_log_sink(int descriptor);

}  // namespace tidemark::os
