// The lag of a host whose clocks all stood still, as in a frozen virtual machine.
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

class FrozenHost : public testing::TestWithParam<std::string> {
 protected:
  void freeze_in_an_outage(Cluster& cluster) {
    ASSERT_OK(cluster.start(kLight));
    ASSERT_OK(cluster.catch_up());
    cluster.run_for(2s);
    cluster.network().partition("east", "west");
    cluster.run_for(1s);
    cluster.machine(node).pause();
    cluster.machine(node).clock().freeze(1min);
    cluster.run_for(1min);
    cluster.machine(node).resume();
  }
  Nanos lag(Cluster& cluster) const { return cluster.fresh_status(site).lag.value_or(1h); }

  const std::string site = GetParam();
  const std::string node = site + "-0";
};

TEST_P(FrozenHost, LearnsOfItFromEtcdAndRemembersItUntilTheNextCommit) {
  Cluster cluster(1, kOnePair);
  ASSERT_NO_FATAL_FAILURE(freeze_in_an_outage(cluster));
  cluster.run_for(1s);
  EXPECT_GE(lag(cluster), 1min);
  cluster.hosts().start(node);
  cluster.run_for(8s);
  EXPECT_GE(lag(cluster), 1min);
  cluster.network().heal_all();
  ASSERT_OK(cluster.catch_up());
  EXPECT_LT(lag(cluster), 2s);
}

TEST_P(FrozenHost, LearnsOfItWhenItsWallClockIsSet) {
  Cluster cluster(1, kOnePair);
  ASSERT_NO_FATAL_FAILURE(freeze_in_an_outage(cluster));
  cluster.world().etcd(site).faults().down = true;
  cluster.machine(node).clock().step_wall(1min);
  EXPECT_GE(lag(cluster), 1min);
}

TEST_P(FrozenHost, SaysUnknownWhileNoOtherClockIsInReach) {
  Cluster cluster(1, kOnePair);
  ASSERT_NO_FATAL_FAILURE(freeze_in_an_outage(cluster));
  cluster.world().etcd(site).faults().down = true;
  cluster.run_for(2s);
  EXPECT_GE(lag(cluster), 1min);
  cluster.world().etcd(site).faults() = {};
  cluster.run_for(3s);
  EXPECT_GE(lag(cluster), 1min);
}

TEST_P(FrozenHost, RemembersItWhenItsOnlyPeerDies) {
  Cluster cluster(1, kTwoShards);
  ASSERT_NO_FATAL_FAILURE(freeze_in_an_outage(cluster));
  cluster.run_for(5s);
  cluster.machine(site + "-1").kill();
  cluster.run_for(100ms);
  EXPECT_GE(lag(cluster), 1min);
}

TEST_P(FrozenHost, IsNoWitnessForAnotherThatFreezesLater) {
  Cluster cluster(1, kTwoShards);
  ASSERT_NO_FATAL_FAILURE(freeze_in_an_outage(cluster));
  cluster.run_for(5s);
  EXPECT_LT(lag(cluster), 70s);
  fake::Machine& other = cluster.machine(site + "-1");
  other.pause();
  other.clock().freeze(1min);
  cluster.run_for(1min);
  other.resume();
  cluster.run_for(5s);
  EXPECT_GE(lag(cluster), 2min);
  cluster.network().heal_all();
  ASSERT_OK(cluster.catch_up());
  EXPECT_LT(lag(cluster), 2s);
}

INSTANTIATE_TEST_SUITE_P(EitherSite, FrozenHost, testing::Values("east", "west"));

TEST(JustFrozen, ALoneHostUnderstatesNoLag) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.run_for(2s);
  cluster.network().partition("east", "west");
  cluster.machine("west-0").pause();
  cluster.machine("west-0").clock().freeze(1min);
  cluster.run_for(1min);
  cluster.world().etcd("west").faults().down = true;
  cluster.machine("west-0").resume();
  EXPECT_GE(cluster.fresh_status("west").lag.value_or(1h), 1min);
}

TEST(FrozenInTurn, TwoNodesOfALargeSiteUnderstateNoLag) {
  Cluster cluster(1, Shape{.west_nodes = 4});
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.network().partition("east", "west");
  for (const char* node : {"west-0", "west-1"}) {
    cluster.run_for(2s);
    cluster.machine(node).pause();
    cluster.machine(node).clock().freeze(10s);
    cluster.run_for(10s);
    cluster.machine(node).resume();
  }
  cluster.run_for(3s);
  EXPECT_GE(cluster.fresh_status("west").lag.value_or(1h), 27s);
}

TEST(FrozenInTurn, TwoNodesUnderstateNoLagThoughEachLostUnderASecond) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.network().partition("east", "west");
  for (const char* node : {"west-0", "west-1"}) {
    cluster.run_for(2s);
    cluster.machine(node).pause();
    cluster.machine(node).clock().freeze(700ms);
    cluster.run_for(700ms);
    cluster.machine(node).resume();
  }
  EXPECT_GE(cluster.fresh_status("west").lag.value_or(1h), 5400ms);
}

TEST(JustFrozen, TwoNodesOfOneHypervisorUnderstateNoLag) {
  Cluster cluster(1, Shape{.west_nodes = 3});
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.network().partition("east", "west");
  cluster.run_for(2s);
  for (const char* node : {"west-0", "west-1"}) {
    cluster.machine(node).pause();
    cluster.machine(node).clock().freeze(8s);
  }
  cluster.run_for(8s);
  for (const char* node : {"west-0", "west-1"}) cluster.machine(node).resume();
  EXPECT_GE(cluster.fresh_status("west").lag.value_or(1h), 10s);
}

// The cuts that it had marked before then cross slowly, dated by a clock that lacks a minute.
void freeze_with_a_backlog(Cluster& cluster, const std::vector<std::string>& nodes) {
  cluster.traffic().start(
      {.chain_gap = 50ms, .longest_chain = 5, .bulk_bytes_per_second = 256 * kKiB});
  cluster.run_for(2s);
  cluster.network().partition("east", "west");
  cluster.run_for(1200ms);
  cluster.traffic().stop();
  cluster.run_for(50ms);
  for (const std::string& node : nodes) {
    cluster.machine(node).pause();
    cluster.machine(node).clock().freeze(1min);
    cluster.run_for(1min);
    cluster.machine(node).resume();
  }
  cluster.network().between_sites().bytes_per_second = 64 * kKiB;
  cluster.network().heal_all();
  for (int look = 0; look < 40; ++look) {
    cluster.run_for(150ms);
    cluster.fresh_status(cluster.standby());
    ASSERT_OK(cluster.oracle().verdict());
  }
}

TEST(FrozenOwner, OfTwoShardsCountsAsOneClock) {
  Cluster cluster(1, Shape{.west_nodes = 3, .mirrors = config::Mirrors::kOff});
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.machine("west-0").kill();
  cluster.run_for(3s);
  ASSERT_OK(cluster.promote("west"));
  cluster.hosts().start("west-0");
  cluster.run_for(3s);
  ASSERT_OK(cluster.rejoin("east"));
  ASSERT_OK(cluster.catch_up());
  ASSERT_EQ(cluster.fresh_status("east").epoch.owners().at("s0"), "west-1");
  freeze_with_a_backlog(cluster, {"west-1"});
}

TEST(FrozenOwner, ThatStandsInForAnotherCountsAsOneClock) {
  Cluster cluster(1, Shape{.mirrors = config::Mirrors::kOff});
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  const std::string leader = cluster.fresh_status("east").leader;
  cluster.hosts().stop(leader == "east-0" ? "east-1" : "east-0");
  cluster.run_for(4s);
  freeze_with_a_backlog(cluster, {leader});
}

// date-by-the-clock-before-a-freeze
TEST(FrozenInTurn, EverySourceHostDatesItsBacklogEarlyEnough) {
  Cluster cluster(1, Shape{.mirrors = config::Mirrors::kOff});
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  freeze_with_a_backlog(cluster, cluster.config().nodes_of("east"));
}

class FrozenStandby : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    ASSERT_OK(cluster.catch_up());
    cluster.run_for(2s);
    cluster.network().partition("east", "west");
  }
  void freeze(const std::string& node, Nanos time) {
    cluster.machine(node).pause();
    cluster.machine(node).clock().freeze(time);
    cluster.run_for(time);
    cluster.machine(node).resume();
  }
  void start_all() {
    for (const std::string& node : nodes) cluster.hosts().start(node);
    cluster.run_for(8s);
  }
  std::optional<Nanos> lag() { return cluster.fresh_status("west").lag; }

  Cluster cluster{1, kTwoShards};
  const std::vector<std::string> nodes = cluster.config().nodes_of("west");
};

TEST_F(FrozenStandby, UnderstatesNoLagThoughItsNodesWereStoppedMeanwhile) {
  for (const std::string& node : nodes) {
    cluster.machine(node).kill();
    cluster.machine(node).clock().freeze(1min);
  }
  cluster.run_for(1min);
  start_all();
  EXPECT_GE(lag().value_or(1h), 68s);
}

TEST_F(FrozenStandby, NorIfItHasNoReadingFromBeforeThat) {
  for (const std::string& node : nodes) {
    cluster.machine(node).kill();
    ASSERT_OK(cluster.machine(node).disk().remove("/data/lost-time"));
    cluster.machine(node).clock().freeze(1min);
  }
  cluster.run_for(1min);
  start_all();
  EXPECT_GE(lag().value_or(1h), 68s);
}

TEST_F(FrozenStandby, StillHasALagAfterAStopWithoutAFreeze) {
  for (const std::string& node : nodes) cluster.machine(node).kill();
  cluster.run_for(1min);
  start_all();
  EXPECT_LT(lag().value_or(1h), 70s);
}

// short-freezes-add-up
TEST_F(FrozenStandby, UnderstatesNoLagAfterManyFreezesThatAreEachTooShortToNotice) {
  const Nanos began = cluster.world().now();
  for (const std::string& node : nodes) {
    for (int count = 0; count < 40; ++count) {
      freeze(node, 40ms);
      cluster.run_for(600ms);
    }
  }
  EXPECT_GE(lag().value_or(1h), cluster.world().now() - began);
}

}  // namespace
}  // namespace tidemark::simulator
