// Which databases a new config makes of volumes that were apart. No I/O.
#pragma once

#include <set>
#include <string>

#include "config/config.h"

namespace tidemark::admin {

// The shards of each database that has volumes on several, which `before` has in several databases.
std::set<std::string> shards_of_joined_databases(const config::Config& before,
                                                 const config::Config& next);

}  // namespace tidemark::admin
