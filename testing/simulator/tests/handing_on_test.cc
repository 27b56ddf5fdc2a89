// A copy's past outlasts the copy, and what was deleted stays so.
#include "simulator/handing_on.h"

#include "simulator/expect.h"

namespace tidemark::simulator {
namespace {

using enum HandingOn::Wound;

TEST(HandingOn, AMoveKeepsABlockThatTheStayerCouldNotSave) { EXPECT_OK(play({kVolume}, 1)); }

TEST(HandingOn, AMoveKeepsOldContentThatHasDecayedUnseen) { EXPECT_OK(play({kOldContent}, 1)); }

TEST(HandingOn, AMoveKeepsWhatABadIndexHides) { EXPECT_OK(play({kIndex}, 1)); }

TEST(HandingOn, AReturnedCopyGivesTheBlocksThatOnlyItHas) {
  EXPECT_OK(play({.wound = kOldContent, .leaver_is_lost = true}, 1));
}

TEST(HandingOn, AReturnedCopyGivesTheSnapshotAndPointsThatOnlyItHas) {
  EXPECT_OK(play({.stayer_misses_some = true, .leaver_is_lost = true}, 1));
}

TEST(HandingOn, AReturnedCopyNeitherBringsBackNorWaitsForADeletedSnapshot) {
  EXPECT_OK(play({.leaver_is_lost = true, .deletes_one = true, .moves_back = true}, 1));
}

TEST(HandingOn, ADeletionReachesTheMembersFromWhicheverCopyObeyedIt) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    EXPECT_OK(
        play({.stayer_misses_some = true, .leaver_is_lost = true, .deletes_one = true}, seed));
  }
}

// At a source, each copy ends its points by its own clocks.
TEST(HandingOn, AMoveDoesNotAwaitPointsThatOnlyASlowClockKeeps) {
  for (const char* slow : {"west-0", "west-1"}) {
    Cluster cluster(1, {.west_nodes = 3, .shards = 1, .source_copies = 2, .history_window = 3s});
    ASSERT_OK(cluster.start());
    cluster.run_for(4s);
    ASSERT_OK(cluster.switch_over("west"));
    cluster.machine(slow).clock().step_wall(-1h);
    cluster.run_for(15s);
    EXPECT_OK(move_copy(cluster, "west-1", "west-2"));
  }
}

}  // namespace
}  // namespace tidemark::simulator
