// Racks that are named or changed on a running group, and lost.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "node/tests/group.h"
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

TEST_P(Racks, SecondCopiesMoveOnlyWithConsentAndThenOutlastARack) {
  name_racks("west", "aabb");
  EXPECT_THAT(reload(false), HasSubstr("--yes"));
  EXPECT_THAT(group.said, HasSubstr("give up the copy of s0 on west-1"));
  ASSERT_EQ(reload(), "");
  group.world.run_for(10s);
  cut_power({"west-0", "west-1"});
  group.world.run_for(1s);
  group.stop_writes();
  expect_a_failover_to_lose_nothing();
}

TEST_P(Racks, AShardsOnlyGoodCopyIsNotGivenUp) {
  cut_power({"west-0"});
  group.world.run_for(5s);
  name_racks("west", "aabb");
  EXPECT_THAT(reload(), HasSubstr("leaves shard s0 on no standby node"));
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
  EXPECT_THAT(reload(), HasSubstr("copy of s0 on west-1, which may be needed until east"));
  name_racks("west", "abcd");
  name_racks("east", "aabb");
  EXPECT_THAT(reload(), HasSubstr("copy of s0 on east-1, which may be needed until east"));

  const config::Config edited = group.file;
  for (auto& [name, node] : group.file.nodes) node.rack.clear();
  ASSERT_OK(group.rejoin_east());
  group.world.run_for(5s);
  group.file = edited;
  name_racks("west", "aabb");
  EXPECT_EQ(reload(), "");
  EXPECT_THAT(group.said, HasSubstr("give up the copy of s0 on west-1"));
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
  EXPECT_THAT(reload(), HasSubstr("take shard s0 from west-1"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Racks, testing::Values(1, 2, 3));

}  // namespace
}  // namespace tidemark::node
