// One machine loses some of its paths, for good. The whole image goes on, and stays right.
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

class PartlyCutOff : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    cluster.run_for(2s);
    leader = cluster.fresh_status(site).leader;
    follower = site + (leader.ends_with('0') ? "-1" : "-0");
  }
  void cut_from_etcd(const std::string& node) {
    cluster.world().etcd(site).faults().unreachable_from.insert(node);
  }
  void expect_commits_to_go_on() {
    cluster.run_for(15s);
    for (int look = 0; look < 30; ++look) {
      const std::uint64_t before = cluster.oracle().whole_cut();
      cluster.run_for(1s);
      ASSERT_GT(cluster.oracle().whole_cut(), before) << look;
    }
    cluster.network().heal_all();
    cluster.world().etcd(site).faults() = {};
    ASSERT_OK(cluster.catch_up());
    EXPECT_OK(cluster.promote("west"));
  }

  Cluster cluster{1, {.west_nodes = 3}};
  std::string site = GetParam();
  std::string leader;
  std::string follower;
};

TEST_P(PartlyCutOff, ALeaderLosesOnlyEtcd) {
  cut_from_etcd(leader);
  expect_commits_to_go_on();
}

TEST_P(PartlyCutOff, AFollowerWithoutEtcdFindsTheNextLeader) {
  cut_from_etcd(follower);
  cluster.hosts().stop(leader);
  cluster.run_for(3s);
  cluster.hosts().start(leader);
  expect_commits_to_go_on();
}

TEST_P(PartlyCutOff, AFollowerLosesOnlyItsLeader) {
  cluster.network().partition(follower, leader);
  expect_commits_to_go_on();
}

INSTANTIATE_TEST_SUITE_P(Sites, PartlyCutOff, testing::Values("east", "west"));

// The source still reaches it.
class CutOffFromItsSite : public PartlyCutOff {
 protected:
  void cut_off(const std::string& node) {
    cut_from_etcd(node);
    for (const std::string& other : cluster.config().nodes_of(site)) {
      if (other != node) cluster.network().partition(node, other);
    }
  }
};

TEST_P(CutOffFromItsSite, AFollowerGivesItsShardsUp) {
  cut_off(follower);
  expect_commits_to_go_on();
}

TEST_P(CutOffFromItsSite, ALeaderGivesItsShardsUp) {
  cut_off(leader);
  expect_commits_to_go_on();
}

INSTANTIATE_TEST_SUITE_P(Standby, CutOffFromItsSite, testing::Values("west"));

TEST(PartlyCutOffStandby, OfTwoNodesThatLoseEachOtherTheLeaderTakesEveryShard) {
  Cluster cluster(1, {.west_nodes = 2});
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(2s);
  cluster.network().partition("west-0", "west-1");
  cluster.run_for(20s);
  for (int look = 0; look < 30; ++look) {
    const std::uint64_t before = cluster.oracle().whole_cut();
    cluster.run_for(1s);
    ASSERT_GT(cluster.oracle().whole_cut(), before) << look;
  }
  cluster.network().heal_all();
  ASSERT_OK(cluster.catch_up());
  EXPECT_OK(cluster.promote("west"));
}

TEST(LastNodeOfThree, GoesOnLeading) {
  Cluster cluster(1, Shape{});
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(2s);
  cluster.hosts().stop("east-1");
  cluster.hosts().stop("east-2");
  cluster.run_for(10s);
  for (int look = 0; look < 30; ++look) {
    const std::uint64_t before = cluster.oracle().whole_cut();
    cluster.run_for(1s);
    ASSERT_GT(cluster.oracle().whole_cut(), before) << look;
  }
}

}  // namespace
}  // namespace tidemark::simulator
