// Keeps a source from removing a volume or a standby node that a locked snapshot needs. It goes by
// decrees, since a command need not ask the site that has the snapshot.
#pragma once

#include "access/decrees.h"
#include "config/config.h"

namespace tidemark::access {

inline constexpr const char* kEveryDatabase = "*";

Status check_keeps_what_is_locked(const Decrees& decrees, const config::Config& running,
                                  const config::Config& next, const std::string& standby,
                                  Nanos wall);

}  // namespace tidemark::access
