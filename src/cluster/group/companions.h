// Shards that share a database. Those of one host are handed over together, as its engine needs.
#pragma once

#include <set>

#include "group/placement.h"

namespace tidemark::group {

// `shard`, and those with its home and owner that share a database with it, or with another
// of these.
std::set<std::string> companions_of(const config::Config& config, const wire::Epoch& epoch,
                                    const config::Shard& shard);
// The other shards that have a volume of that database, on any host.
std::vector<std::string> kin_of(const config::Config& config, const config::Shard& shard,
                                const std::string& database);
// Each volume of the databases that it shares with other shards, as "DATABASE/VOLUME". Sorted.
std::vector<std::string> shared_volumes_of(const config::Config& config,
                                           const config::Shard& shard);

}  // namespace tidemark::group
