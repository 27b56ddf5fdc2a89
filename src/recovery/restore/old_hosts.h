// The hosts that may still answer for a shard that is about to be restored on another.
//
// A seal ends every answer, and a node that runs on a host shows that its last run there has ended.
// Of any other host, only the operator can say that it is off.
#pragma once

#include "restore/plan.h"

namespace tidemark::restore {

bool is_fenced(const ShardPlan& lost);  // By a seal.
// `notes` are etcd's, by key.
std::vector<OldHost> find_old_hosts(const Plan& plan,
                                    const std::map<std::string, env::Entry>& notes);
// Fails unless `vouched_for` has the node of each one that is known to be another machine.
Status check_old_hosts(const Plan& plan, const std::set<std::string>& vouched_for);

}  // namespace tidemark::restore
