// Racks that are named or changed on a running group, and lost.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "node/tests/copy_moves.h"
#include "simulator/expect.h"

namespace tidemark::node {
namespace {

using testing::HasSubstr;

class Racks : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override { ASSERT_OK(group.start_all()); }

  // A letter for each node.
  void name_racks(const std::string& site, std::string_view racks) {
    for (std::size_t index = 0; index < racks.size(); ++index) {
      group.file.nodes.at(fmt::format("{}-{}", site, index)).rack = racks[index];
    }
  }
  std::string reload(bool may_remove = true) {
    const Status outcome = group.reload({.may_remove = may_remove});
    return outcome ? "" : outcome.error().message;
  }
  void cut_power(const std::vector<std::string>& nodes) {
    for (const std::string& node : nodes) group.machine(node).power_cut();
  }
  void expect_a_failover_to_lose_nothing() {
    ASSERT_OK(group.await_commit());
    ASSERT_OK(group.fail_over());
    EXPECT_OK(group.check_image("west"));
    EXPECT_EQ(group.writes_in_image, group.writes());
  }

  Group group{GetParam(), {.east_nodes = 4, .west_nodes = 4, .shards = 4}};
};

TEST_P(Racks, MirrorsMoveWithNoFailedWriteAndThenOutlastARack) {
  name_racks("east", "aabb");
  ASSERT_EQ(reload(false), "");
  group.world.run_for(2s);
  EXPECT_EQ(group.failed_writes, 0);
  group.world.network().partition("east", "west");  // So only the mirrors get the last writes.
  group.world.run_for(500ms);
  group.stop_writes();
  cut_power({"east-0", "east-1"});
  group.world.network().heal_all();
  expect_a_failover_to_lose_nothing();
}

TEST_P(Racks, SecondCopiesMoveOnlyByOrderAndThenOutlastARack) {
  name_racks("west", "aabb");
  ASSERT_EQ(reload(false), "");
  EXPECT_THAT(group.said, HasSubstr("leave both copies of s0 in rack a"));
  ASSERT_OK(move_copy(group, "s0", "west-1", "west-2"));
  cut_power({"west-0", "west-1"});
  group.world.run_for(1s);
  group.stop_writes();
  expect_a_failover_to_lose_nothing();
}

TEST_P(Racks, AShardsOnlyGoodCopyIsNotGivenUp) {
  cut_power({"west-0"});
  group.world.run_for(5s);
  name_racks("west", "aabb");
  EXPECT_EQ(reload(false), "");
  group.stop_writes();
  expect_a_failover_to_lose_nothing();
}

TEST_P(Racks, ASourceNodeThatIsAwayKeepsItsPeers) {
  group.stop("east-0");
  group.world.run_for(5s);
  name_racks("east", "aabb");
  EXPECT_THAT(reload(), HasSubstr("east-0 is away"));
  name_racks("east", "abcd");
  EXPECT_EQ(reload(), "");
}

TEST_P(Racks, NewNodesDoNotTakeThePlaceOfAllPeersOfOneThatIsAway) {
  group.stop("east-0");
  group.world.run_for(5s);
  for (const char* name : {"east-0a", "east-0b"}) simulator::add_node(group.file, "east", name);
  EXPECT_THAT(reload(), HasSubstr("east-0 is away"));
}

TEST_P(Racks, NoCopyOfEitherSiteMovesUntilTheRejoin) {
  ASSERT_OK(group.fail_over());
  name_racks("west", "aabb");
  name_racks("east", "aabb");
  EXPECT_EQ(reload(false), "");
  const config::Config seated = seated_config(group, "west-0");
  for (const std::string site : {"east", "west"}) {
    EXPECT_THAT(seated.copies_of(seated.shards.at("s0"), site),
                testing::ElementsAre(site + "-0", site + "-1"));
  }
  ASSERT_OK(group.rejoin_east());
  EXPECT_OK(group.await_protection("east"));
}

TEST_P(Racks, AShardIsNotTakenFromAnOwnerThatIsAway) {
  cut_power({"west-0"});
  group.world.run_for(5s);
  ASSERT_OK(group.fail_over());
  group.start("west-0");
  ASSERT_OK(group.rejoin_east());
  group.stop("west-1");
  group.world.run_for(5s);
  name_racks("west", "aabb");
  EXPECT_THAT(reload(), HasSubstr("west-1 is away"));
  group.start("west-1");
  group.world.run_for(5s);
  EXPECT_EQ(reload(), "");
  EXPECT_OK(group.open("west", "s0.log"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Racks, testing::Values(1, 2, 3));

}  // namespace
}  // namespace tidemark::node
