// Shards that are handed over together, since an engine needs its volumes on one host.
#pragma once

#include <set>

#include "group/placement.h"

namespace tidemark::group {

// `shard`, and those with its home and owner that share a database with it, or with another
// of these.
std::set<std::string> companions_of(const config::Config& config, const wire::Epoch& epoch,
                                    const config::Shard& shard);

}  // namespace tidemark::group
