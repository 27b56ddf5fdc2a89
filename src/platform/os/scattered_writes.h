// Writes scattered pages past the cache. The kernel throttles writeback to a few requests once a
// device is slow to read, and only direct writes keep its queue full. Blocks.
// See journal/decisions/applying.md.
#pragma once

#include <functional>

#include "env/disk.h"
#include "os/queue_depth.h"

namespace tidemark::os {

// `descriptor` is an ordinary one. `admits` is asked just before each write. False unless all were
// written, for whatever reason. None is under way when it returns.
bool write_past_cache(int descriptor, std::span<const env::Write> writes, QueueDepth& depth,
                      const std::function<bool(env::Range)>& admits);

}  // namespace tidemark::os
