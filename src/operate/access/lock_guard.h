// Keeps a source from removing a volume that a locked snapshot needs. It goes by decrees, since a
// command need not ask the site that has the snapshot.
#pragma once

#include "access/decrees.h"
#include "config/config.h"

namespace tidemark::access {

inline constexpr const char* kEveryDatabase = "*";

Status check_keeps_locked_volumes(const Decrees& decrees, const config::Config& running,
                                  const config::Config& next, Nanos wall);

}  // namespace tidemark::access
