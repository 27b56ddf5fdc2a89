// Compares a stretch of a volume with the standby's checksums of it.
#pragma once

#include <vector>

#include "base/ids.h"
#include "nbd/backend.h"
#include "restore/protocol.h"

namespace tidemark::restore {

// Zeroes whatever should read as zeroes, and gives the rest of what differs, in order and with
// neighbours joined. `order` comes from a peer. `done` may run before this returns.
void compare(const std::shared_ptr<nbd::Export>& volume, const proto::Compare& order,
             Callback<Result<std::vector<Extent>>> done);

}  // namespace tidemark::restore
