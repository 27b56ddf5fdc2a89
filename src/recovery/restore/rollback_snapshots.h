// The snapshots of a rollback: the one that it goes back to, and those that undo it. Once it has
// begun they are known by their ids. Every call waits at the desk.
#pragma once

#include "restore/rollback_plan.h"

namespace tidemark::restore {

// By database: the snapshot that undoes its interrupted rollback, if that can be read.
using Undoing = std::map<std::string, history::SnapshotStatus>;

// Adds the target and `undo` to a plan that has its parts.
Result<Undoing> find_snapshots(admin::Desk& desk, const RollbackOrder& order, RollbackPlan& plan);
// With its place in that shard's journal.
Result<history::proto::Point> point_in_shard(admin::Desk& desk,
                                             const history::SnapshotStatus& snapshot,
                                             const std::string& shard);
bool is_made_for_a_point(const std::string& snapshot);
// One that a rollback has made, which otherwise ends by its age.
void try_to_delete(admin::Desk& desk, const std::string& site, const std::string& snapshot);

}  // namespace tidemark::restore
