// What a rollback will do, as both sites tell it. Every call waits at the desk.
#pragma once

#include "admin/desk.h"
#include "inspect/site_snapshots.h"
#include "ship/half_rollback.h"

namespace tidemark::restore {

inline constexpr Nanos kRollbackSnapshotLife = 7 * 24h;

struct RollbackOrder {
  std::string site;  // The source.
  std::set<std::string> databases;
  std::variant<std::string, inspect::PointName> to;  // A snapshot, or a point of the history.
  std::optional<Nanos> age;               // If that point was named by how long ago it was.
  std::set<std::string> without_volumes;  // Removed since, and not needed by their databases.
};

struct RollbackPart {
  std::string shard;
  std::string node;                                 // That serves it.
  std::vector<config::Volume> volumes;              // With their sizes in the snapshot.
  std::map<std::string, ship::proto::Volume> seen;  // The same, as that node told of them.
  std::uint64_t journal_end = 0;
  bool sets_aside_without_undo = false;  // As in that node's standing.
  std::string copy;                      // That has read all that differs, and will send it.
  std::uint64_t differing_bytes = 0;
  std::uint64_t hole_bytes = 0;    // Of those, where the volumes now have zeroes.
  std::uint64_t erased_bytes = 0;  // Of those, beyond the sizes in the snapshot.
};

struct RollbackPlan {
  std::string site;  // The source.
  std::uint64_t epoch = 0;
  bool awaits_rejoin = false;  // So the source's second copies are its standby.
  std::vector<RollbackPart> parts;
  std::string target_site;
  history::SnapshotStatus target;
  bool has_made_target = false;
  // Databases that are not whole now, so that no snapshot can be taken of them.
  std::map<std::string, ship::Rollback> interrupted;
  std::set<std::string> withheld;
  std::set<std::string> with_part_of_a_backup;  // Each is held, or withheld too.
  std::set<std::string> whole;                  // The rest.
  std::map<std::string, std::string> undo;      // The snapshot for each database that has one.
  // Volumes that joined a database in its interrupted rollback. No snapshot has them, so they stay.
  std::set<std::string> left_alone;
  std::set<std::string> kept;  // These stay too: they have reached a target that has expired since.
  std::vector<history::SnapshotStatus> earlier_ends;  // The other snapshots of those interrupted.
};

// Who serves the databases, and what those nodes say of them. It needs no standby.
Status find_parts(admin::Desk& desk, const RollbackOrder& order, RollbackPlan& plan);
// For a point of the history it makes a snapshot, so that the point cannot be evicted. That is left
// to the caller, even if this fails.
Status plan_rollback(admin::Desk& desk, const RollbackOrder& order, RollbackPlan& plan);
// Has the part's copy and its node count what differs now.
Status measure_on(admin::Desk& desk, const history::SnapshotStatus& target, RollbackPart& part);
// The same on the first copy that can, which becomes the part's.
Status measure(admin::Desk& desk, const history::SnapshotStatus& target, RollbackPart& part);

}  // namespace tidemark::restore
