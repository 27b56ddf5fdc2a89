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

TEST_P(FrozenHost, RemembersItWhenItsOnlyPeerDies) {
  Cluster cluster(1, kTwoShards);
  ASSERT_NO_FATAL_FAILURE(freeze_in_an_outage(cluster));
  cluster.run_for(5s);
  cluster.machine(site + "-1").kill();
  cluster.run_for(100ms);
  EXPECT_GE(lag(cluster), 1min);
}

INSTANTIATE_TEST_SUITE_P(EitherSite, FrozenHost, testing::Values("east", "west"));

}  // namespace
}  // namespace tidemark::simulator
