#include <gmock/gmock.h>

#include "admin/detachment.h"
#include "node/tests/group.h"
#include "simulator/expect.h"
#include "wire/members.h"

namespace tidemark::node {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Key;

class Detach : public testing::TestWithParam<std::uint64_t> {
 protected:
  void lose_a_host(bool is_split) {
    group.emplace(GetParam(), simulator::Shape{.east_nodes = 4, .shards = 4, .is_split = is_split});
    group->file.mirrors = config::Mirrors::kOff;
    ASSERT_OK(group->start_all());
    group->world.machine("east-1").kill();
    lost_at = group->writes();
    group->world.run_for(5s);
    ASSERT_GT(group->look("west").lag, 4s);
  }
  Status detach(bool is_confirmed, std::vector<std::string> shards = {}) {
    admin::Desk desk = group->desk();
    return admin::detach(desk, std::move(shards), is_confirmed);
  }

  std::optional<Group> group;
  std::size_t lost_at = 0;
};

TEST_P(Detach, NeedsConsentAndAShardThatIsAway) {
  ASSERT_NO_FATAL_FAILURE(lose_a_host(false));
  EXPECT_THAT(detach(false).error().message, HasSubstr("add --yes"));
  EXPECT_THAT(group->said, HasSubstr("out of the group: s1."));
  EXPECT_THAT(detach(true, {"s2"}).error().message, HasSubstr("is not away"));
  EXPECT_THAT(detach(true, {"s9"}).error().message, HasSubstr("has no shard"));
  EXPECT_GT(group->look("west").lag, 4s);
}

TEST_P(Detach, TheSiteDoesNotServeEveryShardWhileTheHostIsDown) {
  ASSERT_NO_FATAL_FAILURE(lose_a_host(false));
  ASSERT_OK(detach(true));
  ASSERT_OK(group->await_commit());
  EXPECT_FALSE(group->look("east").serves_every_shard);
  group->start("east-1");
  EXPECT_OK(group->await("east", [](const auto& status) { return status.serves_every_shard; }));
}

// withhold-stale-volumes, never-part-a-database
TEST_P(Detach, TheOthersGoOnAndAPromotionWithholdsWholeDatabases) {
  ASSERT_NO_FATAL_FAILURE(lose_a_host(true));
  ASSERT_OK(detach(true));
  EXPECT_THAT(group->said, HasSubstr("these databases out of the group: s1, s2."));
  ASSERT_OK(group->await_commit());
  EXPECT_THAT(group->look("west").coverage.unprotected_volumes,
              ElementsAre("s0.data", "s1.data", "s1.log", "s2.log"));
  ASSERT_OK(group->fail_over());
  const auto served = group->check_image("west");
  ASSERT_OK(served);
  EXPECT_THAT(*served, ElementsAre(Key("s0.log"), Key("s2.data"), Key("s3.data"), Key("s3.log")));
  EXPECT_GT(group->writes_in_image, lost_at + 500);
  EXPECT_TRUE(group->open("west", "s1.log@stale").value()->read_only());

  group->start("west-1");
  ASSERT_OK(group->await("west", [](const auto& status) { return status.is_serving; }));
  EXPECT_FALSE(group->open("west", "s1.log"));
  admin::Desk desk = group->desk();
  ASSERT_OK(admin::attach(desk, "west", {"s1"}, true));
  EXPECT_OK(group->open("west", "s1.log"));
  EXPECT_OK(group->open("west", "s0.data"));
  EXPECT_FALSE(group->open("west", "s1.data"));
}

TEST_P(Detach, APromotionAwaitsNoVoteOfTheDeadSite) {
  group.emplace(GetParam(), simulator::Shape{.east_nodes = 3, .shards = 3, .source_copies = 2});
  group->file.mirrors = config::Mirrors::kOff;
  ASSERT_OK(group->start_all());
  group->world.machine("east-1").kill();
  group->world.run_for(5s);
  ASSERT_OK(detach(true));
  ASSERT_OK(group->await_commit());
  ASSERT_OK(group->fail_over());
  admin::Desk desk = group->desk();
  ASSERT_OK(admin::attach(desk, "west", {"s1"}, true));
  EXPECT_OK(group->open("west", "s1.log"));
}

TEST_P(Detach, ThatStallsLeavesALaterEpochAlone) {
  ASSERT_NO_FATAL_FAILURE(lose_a_host(false));
  admin::Desk desk = group->desk();
  const Status late = admin::detach(desk, {}, true, [this](const auto&) {
    group->start("east-1");
    ASSERT_OK(group->await_commit());
    ASSERT_OK(group->switch_over("west"));
  });
  ASSERT_FALSE(late);
  EXPECT_THAT(late.error().message, HasSubstr("have changed roles"));
  EXPECT_THAT(group->look("east").coverage.outside_shards, testing::IsEmpty());
}

TEST_P(Detach, AnAttachThatStallsServesNothingOfALaterEpoch) {
  ASSERT_NO_FATAL_FAILURE(lose_a_host(true));
  ASSERT_OK(detach(true));
  ASSERT_OK(group->await_commit());
  ASSERT_OK(group->fail_over());
  admin::Desk desk = group->desk();
  const Status late = admin::attach(desk, "west", {"s1"}, true, false, {}, [this](const auto&) {
    ASSERT_OK(group->rejoin_east());
    ASSERT_OK(group->await_protection("east"));
    ASSERT_OK(group->switch_over("east"));
    ASSERT_OK(group->await_protection("west"));
    ASSERT_OK(group->switch_over("west"));
  });
  EXPECT_FALSE(late);
  EXPECT_FALSE(group->open("west", "s1.log"));
}

// repeat-a-forgotten-detach
TEST_P(Detach, OutlastsAnEtcdThatAStaleNodeRefills) {
  for (const bool is_detached : {true, false}) {
    ASSERT_NO_FATAL_FAILURE(lose_a_host(false));
    group->world.machine("west-0").kill();
    group->world.run_for(10s);
    if (is_detached) {
      ASSERT_OK(detach(true));
      ASSERT_OK(group->await_commit());
    }
    group->world.machine("west-1").kill();
    group->world.run_for(1s);
    group->world.etcd("west").roll_back({});
    group->start("west-0");
    group->world.run_for(20s);
    const status::SiteStatus west = group->look("west");
    EXPECT_EQ(west.coverage.outside_shards.size(), is_detached ? 1 : 0);
    EXPECT_EQ(west.lag.value_or(1h) < 2s, is_detached);
  }
}

TEST_P(Detach, WhatIsWithheldStaysSoThroughAFailback) {
  ASSERT_NO_FATAL_FAILURE(lose_a_host(true));
  ASSERT_OK(detach(true));
  ASSERT_OK(group->await_commit());
  EXPECT_THAT(group->switch_over("west").error().message, HasSubstr("not have every volume"));
  ASSERT_OK(group->fail_over());
  ASSERT_OK(group->rejoin_east());
  ASSERT_OK(group->await_protection("east"));
  ASSERT_OK(group->switch_over("east"));
  const auto served = group->check_image("east");
  ASSERT_OK(served);
  EXPECT_EQ(served->size(), 4);
  EXPECT_OK(group->open("east", "s1.log@stale"));
}

TEST_P(Detach, ANewVolumeIsNotWithheldForItsNamesake) {
  ASSERT_NO_FATAL_FAILURE(lose_a_host(false));
  ASSERT_OK(detach(true));
  ASSERT_OK(group->await_commit());
  ASSERT_OK(group->fail_over());
  admin::Desk desk = group->desk();
  ASSERT_OK(admin::attach(desk, "west", {}, true));
  ASSERT_OK(group->rejoin_east());
  ASSERT_OK(group->await_protection("east"));
  auto& volumes = group->file.shards.at("s1").volumes;
  const config::Volume last = volumes.back();
  volumes.pop_back();
  ASSERT_OK(group->reload({.may_remove = true}));
  volumes.push_back(last);
  ASSERT_OK(group->reload());
  EXPECT_OK(group->open("west", last.name));
}

TEST_P(Detach, AHostThatReturnsJoinsAgain) {
  ASSERT_NO_FATAL_FAILURE(lose_a_host(true));
  ASSERT_OK(detach(true));
  group->world.run_for(group->world.random().between(0s, 8s));
  group->start("east-1");
  ASSERT_OK(group->await_protection());
  ASSERT_OK(group->fail_over());
  const auto served = group->check_image("west");
  ASSERT_OK(served);
  EXPECT_EQ(served->size(), 8);
  EXPECT_GT(group->writes_in_image, lost_at + 500);
}

TEST_P(Detach, AHostThatHasNeverRunJoinsByItself) {
  group.emplace(GetParam());
  for (const auto& [name, node] : group->file.nodes) {
    if (name != "east-1") group->start(name);
  }
  group->world.run_for(10s);
  ASSERT_OK(detach(true, {"s1"}));
  group->machine("east-2").kill();
  group->start("east-1");
  group->world.run_for(3s);
  EXPECT_THAT(group->host("east-1").keeper().problem(), HasSubstr("tidemark reload"));
  group->start("east-2");
  EXPECT_OK(group->await_protection());
}

TEST_P(Detach, ADisasterWhileAHostJoinsGivesARightImage) {
  ASSERT_NO_FATAL_FAILURE(lose_a_host(false));
  ASSERT_OK(detach(true));
  group->world.run_for(6s);
  group->start("east-1");
  group->world.run_for(group->world.random().between(0ms, 900ms));
  ASSERT_OK(group->fail_over());
  const auto served = group->check_image("west");
  ASSERT_OK(served);
  EXPECT_GE(served->size(), 6);
}

TEST_P(Detach, AStandbyThatLostAShardCanBePromotedWithoutIt) {
  group.emplace(GetParam());
  group->file.standby_copies = 1;
  ASSERT_OK(group->start_all());
  group->world.machine("west-1").kill();
  group->world.run_for(3s);
  ASSERT_FALSE(group->fail_over());
  ASSERT_OK(detach(true, {"s1"}));
  ASSERT_OK(group->fail_over());
  const auto served = group->check_image("west");
  ASSERT_OK(served);
  EXPECT_EQ(served->size(), 4);
}

// keep-the-last-member
TEST_P(Detach, OrdersThatCrossLeaveTheLastMember) {
  group.emplace(GetParam(), simulator::Shape{.east_nodes = 2, .shards = 2});
  ASSERT_OK(group->start_all());
  for (const char* node : {"east-0", "east-1"}) group->world.machine(node).kill();
  admin::Desk desk = group->desk();
  ASSERT_OK(admin::dismiss(desk, "west", {std::to_underlying(wire::shard_id("s0"))}));
  EXPECT_FALSE(admin::dismiss(desk, "west", {std::to_underlying(wire::shard_id("s1"))}));
  EXPECT_TRUE(group->look("west").is_promotable);
}

TEST_P(Detach, IsNotDoneWhileASiteThatHasRejoinedIsSilent) {
  group.emplace(GetParam(), simulator::Shape{.east_nodes = 3, .west_nodes = 3, .shards = 3});
  group->file.mirrors = config::Mirrors::kOff;
  ASSERT_OK(group->start_all());
  ASSERT_OK(group->fail_over());
  ASSERT_OK(group->rejoin_east());
  for (const char* node : {"east-0", "east-1", "east-2", "west-1"})
    group->world.machine(node).kill();
  group->world.run_for(8s);
  const Status detached = detach(true, {"s1"});
  ASSERT_FALSE(detached);
  EXPECT_THAT(detached.error().message, HasSubstr("site east has not recorded"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Detach, testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace tidemark::node
