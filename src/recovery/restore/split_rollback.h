// A rollback that dies between two hosts of a database leaves some of its volumes serving: those
// that it had finished, or not yet begun. No snapshot can be taken of such a database, so what a
// client has written to them must not be taken back. The held volumes are first brought to their
// side, and only then can the whole go elsewhere. Every call with a desk waits at it.
#pragma once

#include "restore/rollback_plan.h"

namespace tidemark::restore {

// The id of the snapshot to which its database's interrupted rollback has taken it, or zero.
std::uint64_t finished_at(const RollbackPlan& plan, const RollbackPart& part,
                          const config::Volume& volume);
// Moves those from their parts to `kept` whose shards have let the target expire since.
Status keep_finished_volumes(const admin::Desk& desk, RollbackPlan& plan);
// If `plan` would take such writes back: one that makes their database whole, and keeps them.
Result<std::optional<RollbackPlan>> plan_reunion(admin::Desk& desk, const RollbackPlan& plan);
bool is_split(const RollbackPlan& plan);
// It goes by the standby, so it is sure only once that has the last writes.
Status check_no_write_is_lost(admin::Desk& desk, const RollbackPlan& plan);

}  // namespace tidemark::restore
