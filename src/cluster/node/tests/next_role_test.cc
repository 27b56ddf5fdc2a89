#include "node/next_role.h"

#include <gtest/gtest.h>

namespace tidemark::node {
namespace {

using enum NextRole;
using enum StopReason;
constexpr wire::Role kStandby = wire::Role::kStandby;

struct Row {
  const char* what;
  Situation now;
  NextRole next;
};

TEST(NextRole, FollowsTheTable) {
  const std::vector<Row> rows = {
      {"a new group's source", {}, kFounding},
      {"a new disk, before the site is heard", {.is_informed = false}, kIdle},
      {"a new disk without replication", {.replicates = false, .is_informed = false}, kFounding},
      {"a restart", {.is_informed = false, .stored_epoch = 1, .served_epoch = 1}, kServing},
      {"not the owner", {.is_owner = false, .stored_epoch = 1, .served_epoch = 1}, kIdle},
      {"handed over",
       {.is_owner = false, .owner_number = 1, .stored_epoch = 1, .served_epoch = 1},
       kSteppingDown},
      {"handed over, and lost",
       {.is_owner = false, .owner_number = 1, .stored_epoch = 1, .stop = kLostDisk},
       kSteppingDown},
      {"an heir", {.owner_number = 1, .stored_epoch = 1, .is_drained = true}, kInheriting},
      {"an heir on a new disk", {.owner_number = 1}, kLost},
      {"an heir on the disk with which it served before",
       {.owner_number = 2, .stored_epoch = 1, .served_epoch = 1, .has_stored_owner = false},
       kLost},
      {"a second copy", {.epoch = 2, .is_owner = false, .stored_epoch = 2}, kReceiving},
      {"a second copy at the promotion",
       {.epoch = 2, .is_owner = false, .stored_epoch = 1, .is_drained = true},
       kPromoting},
      {"a second copy on a new disk",
       {.epoch = 2, .is_owner = false, .feeds_second_copies = true, .has_disk = false},
       kReceiving},
      {"the same, beside a standby", {.epoch = 2, .is_owner = false, .has_disk = false}, kIdle},
      {"the second copy of an overruled promotion",
       {.epoch = 2, .is_owner = false, .stored_epoch = 2, .is_overruled = true},
       kIdle},
      {"a second copy that missed the rejoin",
       {.epoch = 3, .is_owner = false, .stored_epoch = 1, .served_epoch = 1},
       kDeposed},
      {"promoted, with batches on their way", {.epoch = 2, .stored_epoch = 1}, kReceiving},
      {"promoted", {.epoch = 2, .stored_epoch = 1, .is_drained = true}, kPromoting},
      {"restarted in mid-promotion", {.epoch = 2, .stored_epoch = 2}, kReceiving},
      {"promoted on an empty disk", {.epoch = 2}, kLost},
      {"promoted, but it missed the rejoin",
       {.epoch = 3, .stored_epoch = 2, .served_epoch = 1},
       kLost},
      {"a shard that is newer than the promotion", {.epoch = 2, .is_covered = false}, kFounding},
      {"a detached shard whose second copy may have an image",
       {.epoch = 2, .is_covered = false, .was_promoted = true, .feeds_second_copies = true},
       kLost},
      {"a detached shard with an image",
       {.epoch = 2, .is_covered = false, .stored_epoch = 1, .is_drained = true},
       kPromoting},
      {"a new standby", {.site = kStandby, .has_disk = false}, kReceiving},
      {"a standby without replication", {.site = kStandby, .replicates = false}, kIdle},
      {"a drained standby", {.site = kStandby, .stored_epoch = 1, .is_drained = true}, kReceiving},
      {"rejoining", {.site = kStandby, .epoch = 2, .stored_epoch = 2, .served_epoch = 1}, kDeposed},
      {"fenced",
       {.site = wire::Role::kDeposed, .epoch = 2, .stored_epoch = 1, .served_epoch = 1},
       kDeposed},
      {"fenced, with no disk",
       {.site = wire::Role::kDeposed, .epoch = 2, .has_disk = false},
       kIdle},
      {"an old disk", {.stored_epoch = 1, .served_epoch = 1, .stop = kLostDisk}, kStopped},
      {"stranded", {.stored_epoch = 1, .served_epoch = 1, .stop = kStranded}, kStopped},
  };
  for (const Row& row : rows) EXPECT_EQ(next_role(row.now), row.next) << row.what;
}

TEST(NextRole, ALaterEpochEndsOnlyAStopForLostWrites) {
  for (const StopReason reason :
       {kFault, kFullDisk, kLostDisk, kStranded, kLostHistory, kShuttingDown}) {
    const Situation now{.site = kStandby, .epoch = 2, .stored_epoch = 1, .stop = reason};
    EXPECT_EQ(next_role(now), reason == kLostDisk || reason == kStranded ? kReceiving : kStopped);
  }
}

}  // namespace
}  // namespace tidemark::node
