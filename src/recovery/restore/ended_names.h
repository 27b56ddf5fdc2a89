// The export names that a restore has ended, in the source's etcd. The standby hears of new names
// only from a shard's owner, so it may go on giving these. Loop thread only.
#pragma once

#include <set>

#include "env/etcd.h"
#include "restore/plan.h"

namespace tidemark::restore {

// Call it before the plan's volumes get new names. It replaces those of the shard's last restore.
void note_ended_names(env::Etcd& etcd, const ShardPlan& plan, Callback<Status> done);
void read_ended_names(env::Etcd& etcd, Callback<Result<std::set<std::string>>> done);

}  // namespace tidemark::restore
