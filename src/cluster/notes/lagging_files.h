// Which shards' files may lack answered writes, by their notes in etcd.
//
// Only a clean stop notes that they lack none. Such a note must be evidence by site/continuity.h. A
// shard with no note has never served, unless etcd may have lost it.
#pragma once

#include <set>

#include "env/etcd.h"

namespace tidemark::notes {

// Gives those of `shards`, each with its node.
void read_lagging_files(env::Etcd& etcd, std::uint64_t epoch, const std::set<std::string>& shards,
                        Callback<Result<std::map<std::string, std::string>>> done);

}  // namespace tidemark::notes
