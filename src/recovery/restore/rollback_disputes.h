// A rollback's figures and its undo snapshot are the standby's, so they are right only if that has
// what the source serves. Every call waits at the desk.
#pragma once

#include "restore/rollback_plan.h"

namespace tidemark::restore {

// Of the volumes that are to get an undo snapshot: those of which some copy may differ, as after
// `trust-volume`, in a dispute, or before the first comparison has ended.
std::set<std::string> uncompared_volumes(admin::Desk& desk, const RollbackPlan& plan);
// Compares their copies at one cut, while writes go on. A bad block is no dispute.
Status check_undisputed(admin::Desk& desk, const std::set<std::string>& volumes);

}  // namespace tidemark::restore
