// The hosts that may still answer for a shard that is about to be restored on another.
//
// A seal ends every answer, and a node that runs on a host shows that its last run there has ended.
// Any other host's run is revoked at each of its witnesses. If one is silent, or the run needs
// none, only the operator can say that the host is off.
#pragma once

#include "notes/revocation.h"
#include "restore/plan.h"

namespace tidemark::restore {

bool is_fenced(const ShardPlan& lost);  // By a seal.
// `notes` are etcd's, by key.
std::vector<OldHost> find_old_hosts(const Plan& plan,
                                    const std::map<std::string, env::Entry>& notes);
// Its old host may have had another config, so these are all of its site's other nodes.
notes::Revocation::Witnesses witnesses_of(const config::Config& config, const ShardPlan& lost);
// Fails unless `vouched_for` has the node of each one that must be off, and is known to be another
// machine.
Status check_old_hosts(const Plan& plan, const std::set<std::string>& vouched_for);

}  // namespace tidemark::restore
