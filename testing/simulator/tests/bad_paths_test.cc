// One machine's paths are slow, or lead only the long way round. The whole image goes on.
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

class BadPaths : public testing::Test {
 protected:
  void start(const Shape& shape) {
    cluster.emplace(1, shape);
    cluster->network().between_sites().delay = {17ms, 19ms};
    ASSERT_OK(cluster->start(kLight));
    cluster->run_for(2s);
    leader = cluster->fresh_status("east").leader;
    follower = leader == "east-0" ? "east-1" : "east-0";
  }

  // A reply falls into every window of a cut.
  void keep_busy(const std::string& node) {
    Client& client = cluster->traffic().client("east", "s" + node.substr(5));
    if (client.is_ready()) {
      client.write({0, 0, 512}, false);
      client.read({0, 0, 512});
    }
    cluster->world().after(8ms, lifetime.guard([this, node] { keep_busy(node); }));
  }

  void cut_off_from_its_peers(const std::string& node) {
    for (const std::string& other : cluster->config().nodes_of("east")) {
      if (other != node) cluster->network().partition(node, other);
    }
    keep_busy(node);
  }

  void expect_the_whole_image_to_go_on(Nanos longest_lag = 25s) {
    for (Nanos passed{}; passed < 50s; passed += 1s) {
      cluster->run_for(1s);
      ASSERT_LT(cluster->fresh_status("west").lag.value_or(1h) / 1s, longest_lag / 1s)
          << passed / 1s;
    }
    lifetime.renew();
    cut_power(*cluster, "east");
    EXPECT_OK(cluster->promote("west"));
  }

  std::optional<Cluster> cluster;
  std::string leader;
  std::string follower;
  Lifetime lifetime;
};

TEST_F(BadPaths, AHostWhoseNetworkAdds50Milliseconds) {
  start({});
  cluster->machine(follower).timing().network = 50ms;
  keep_busy(follower);
  expect_the_whole_image_to_go_on();
}

TEST_F(BadPaths, AHostWhoseNetworkAdds600Milliseconds) {
  start({});
  cluster->machine(follower).timing().network = 600ms;
  keep_busy(follower);
  expect_the_whole_image_to_go_on();
}

TEST_F(BadPaths, AnUnmirroredHostWhoseNetworkAdds30MillisecondsMissesNoPatientCut) {
  start({.mirrors = config::Mirrors::kOff});
  cluster->machine(follower).timing().network = 30ms;
  keep_busy(follower);
  expect_the_whole_image_to_go_on(12s);
}

TEST_F(BadPaths, AHostThatLosesItsPeersButNotEtcd) {
  start({.east_nodes = 4, .shards = 4});
  cut_off_from_its_peers(follower);
  expect_the_whole_image_to_go_on();
}

// Its vouch is late, and the others' commit of the cut may reach it before the cut's number does.
TEST_F(BadPaths, ABusyHostThatLosesItsPeersMissesNoPatientCut) {
  start({});
  cluster->network().between_sites().delay = {17ms, 39ms};
  cluster->traffic().start({.chain_gap = 50ms, .longest_chain = 5});
  cut_off_from_its_peers(follower);
  expect_the_whole_image_to_go_on(12s);
}

TEST_F(BadPaths, AHostThatLosesItsPeersAndShipsLateMissesNoPatientCut) {
  start({});
  cut_off_from_its_peers(follower);
  cluster->machine(follower).timing().background_job = {150ms, 150ms};
  for (int write = 1; write <= 500; ++write) {
    cluster->traffic().client("east", "s" + follower.substr(5)).write({1, 0, 48 * kKiB}, false);
    cluster->run_for(50ms);
    if (write % 20 != 0) continue;
    ASSERT_LT(cluster->fresh_status("west").lag.value_or(1h) / 1s, 14) << write;
  }
}

TEST_F(BadPaths, ALeaderThatLosesItsPeersButNotEtcd) {
  start({.east_nodes = 4, .shards = 4});
  cut_off_from_its_peers(leader);
  expect_the_whole_image_to_go_on();
}

TEST_F(BadPaths, ASourceOfTwoNodesThatLoseEachOther) {
  start(kTwoShards);
  cut_off_from_its_peers(follower);
  expect_the_whole_image_to_go_on();
}

TEST_F(BadPaths, ALeaderOnASlowNetworkGivesUpThoughItsSiteWasJustStarved) {
  start({});
  const std::vector<std::string> nodes = cluster->config().nodes_of("east");
  for (int stall = 0; stall < 6; ++stall) {
    for (const std::string& node : nodes) cluster->machine(node).pause();
    cluster->run_for(500ms);
    for (const std::string& node : nodes) cluster->machine(node).resume();
    cluster->run_for(20ms);
  }
  cluster->run_for(3s);
  leader = cluster->fresh_status("east").leader;
  cluster->machine(leader).timing().network = 20ms;
  for (const std::string& node : nodes) keep_busy(node);
  cluster->run_for(10s);
  EXPECT_NE(cluster->world().etcd("east").get("leader").value, leader);
}

TEST_F(BadPaths, ReadsOfAnsweredDataCostNoCutInASiteThatIsSlowAllOver) {
  start({});
  cluster->network().inside_sites().delay = {38ms, 42ms};
  cluster->world().etcd("east").faults().latency = {38ms, 42ms};
  for (Nanos passed{}; passed < 40s; passed += 8ms) {
    for (const auto& [name, part] : cluster->hosts().parts()) {
      Client& client = cluster->traffic().client("east", name);
      if (client.is_ready()) client.read({0, 0, 512});
    }
    cluster->run_for(8ms);
  }
  EXPECT_LT(cluster->fresh_status("west").lag.value_or(1h), 30s);
}

// a-slow-site-keeps-its-leader
TEST_F(BadPaths, ASiteThatIsSlowAllOverKeepsALeader) {
  start({.mirrors = config::Mirrors::kOff});
  cluster->network().inside_sites().delay = {38ms, 42ms};
  cluster->world().etcd("east").faults().latency = {38ms, 42ms};
  for (const std::string& node : cluster->config().nodes_of("east")) keep_busy(node);
  expect_the_whole_image_to_go_on(30s);
}

TEST_F(BadPaths, CutsTakeTheShortWayAgainOnceItIsBack) {
  start(kTwoShards);
  cut_off_from_its_peers(follower);
  cluster->run_for(15s);
  cluster->network().heal_all();
  cluster->run_for(12s);
  EXPECT_LT(cluster->fresh_status("west").lag.value_or(1h), 1s);
}

}  // namespace
}  // namespace tidemark::simulator
