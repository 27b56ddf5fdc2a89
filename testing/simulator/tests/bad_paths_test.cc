// One machine's paths are slow, or lead only the long way round. The whole image goes on.
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

class BadPaths : public testing::Test {
 protected:
  void start(const Shape& shape, const std::vector<std::string>& own_routes = {}) {
    cluster.emplace(1, shape);
    cluster->network().between_sites().delay = {17ms, 19ms};
    for (const std::string& node : own_routes) cluster->network().own_route(node);
    ASSERT_OK(cluster->start(kLight));
    cluster->run_for(2s);
    leader = cluster->fresh_status("east").leader;
    follower = leader == "east-0" ? "east-1" : "east-0";
  }

  // A reply falls into every window of a cut.
  void keep_reading(const std::string& node) {
    Client& client = cluster->traffic().client("east", "s" + node.substr(5));
    if (client.is_ready()) client.read({0, 0, 512});
    cluster->world().after(8ms, lifetime.guard([this, node] { keep_reading(node); }));
  }

  void cut_off_from_its_peers(const std::string& node) {
    for (const std::string& other : cluster->config().nodes_of("east")) {
      if (other != node) cluster->network().partition(node, other);
    }
    keep_reading(node);
  }

  void make_route_thin(const std::string& node) {
    cluster->network().own_route(node).bytes_per_second = 20 * kKiB;
    cluster->traffic().start({.chain_gap = 200ms, .longest_chain = 5});
  }

  void expect_the_whole_image_to_go_on(Nanos duration = 50s) {
    for (Nanos passed{}; passed < duration; passed += 1s) {
      cluster->run_for(1s);
      ASSERT_LT(cluster->fresh_status("west").lag.value_or(1h) / 1s, 25) << passed / 1s;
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
  keep_reading(follower);
  expect_the_whole_image_to_go_on();
}

TEST_F(BadPaths, AHostThatLosesItsPeersButNotEtcd) {
  start({.east_nodes = 4, .shards = 4});
  cut_off_from_its_peers(follower);
  expect_the_whole_image_to_go_on();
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

TEST_F(BadPaths, CutsTakeTheShortWayAgainOnceItIsBack) {
  start(kTwoShards);
  cut_off_from_its_peers(follower);
  cluster->run_for(15s);
  cluster->network().heal_all();
  cluster->run_for(12s);
  EXPECT_LT(cluster->fresh_status("west").lag.value_or(1h), 1s);
}

TEST_F(BadPaths, AStandbyNodeWithAThinRoute) {
  start({.west_nodes = 3}, {"west-0"});
  make_route_thin("west-0");
  expect_the_whole_image_to_go_on(35s);
}

TEST_F(BadPaths, AHostWithAThinRoute) {
  start({}, {"east-1"});
  make_route_thin("east-1");
  cluster->network().reset("east-1", "west");  // It then brings nothing, and is left behind.
  expect_the_whole_image_to_go_on(35s);
}

}  // namespace
}  // namespace tidemark::simulator
