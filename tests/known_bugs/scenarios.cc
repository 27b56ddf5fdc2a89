// Open bugs as scenarios of the simulator. test_simulated.py says why each fails.
#include "env/whole_file.h"
#include "simulator/tests/scenario.h"
#include "store/blocks.h"
#include "store/tests/rig.h"

namespace tidemark::simulator {
namespace {

Status start_and_rest(Cluster& cluster) {
  TRY(cluster.start(kLight));
  TRY(cluster.catch_up());
  cluster.run_for(2s);
  return {};
}

Status save(Cluster& cluster, const std::string& shard) {
  Client& client = cluster.traffic().client("east", shard);
  TRY(cluster.await("a client", [&] { return client.is_ready(); }));
  client.write({0, 0, 512}, true);
  return await_answers(cluster);
}

TEST(KnownBug, ASourceDiskFromTheLastMomentDoesNotPassThoughNoPeerHeardOfIt) {
  Cluster cluster(1, Shape{.mirrors = config::Mirrors::kOff});
  ASSERT_OK(start_and_rest(cluster));
  cluster.network().isolate("east-0");
  ASSERT_OK(save(cluster, "s0"));
  const auto old = cluster.machine("east-0").disk().snapshot();
  cluster.world().etcd("east").faults().unreachable_from.insert("east-0");
  ASSERT_OK(save(cluster, "s0"));
  cluster.machine("east-0").power_cut();
  cluster.hosts().restore("east-0", old);
  cluster.network().heal_all();
  cluster.world().etcd("east").faults() = {};
  cluster.hosts().start("east-0");
  cluster.run_for(10s);
  EXPECT_OK(cluster.oracle().verdict());
}

TEST(KnownBug, ASealFromASnapshotLetsNoCutPassThoughItsPeersWereDown) {
  Cluster cluster(1, Shape{.mirrors = config::Mirrors::kOff});
  ASSERT_OK(start_and_rest(cluster));
  const std::string number = cluster.fresh_status("east").leader == "east-0" ? "1" : "0";
  const std::string victim = "east-" + number;
  cluster.hosts().stop(victim);
  cluster.run_for(4s);
  const auto sealed = cluster.world().etcd("east").snapshot();
  cut_power(cluster, "east");
  cluster.network().partition(victim, "west");
  cluster.hosts().start(victim);
  ASSERT_OK(save(cluster, "s" + number));
  cut_power(cluster, "east");
  cluster.world().etcd("east").roll_back(sealed);
  for (const std::string& node : cluster.config().nodes_of("east")) {
    if (node != victim) cluster.hosts().start(node);
  }
  cluster.run_for(15s);
  EXPECT_OK(cluster.oracle().verdict());
}

TEST(KnownBug, ALoneHostThatWasFrozenWithNoClockInReachDoesNotUnderstateTheLag) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(start_and_rest(cluster));
  cluster.network().partition("east", "west");
  ASSERT_OK(save(cluster, "s0"));
  cluster.world().etcd("west").faults().down = true;
  cluster.machine("west-0").pause();
  cluster.machine("west-0").clock().freeze(1min);
  cluster.run_for(1min);
  cluster.machine("west-0").resume();
  cluster.run_for(2s);
  EXPECT_GE(cluster.fresh_status("west").lag.value_or(1h) / 1s, 60);
}

void expect_commits_past_a_thin_route(const Shape& shape, const std::string& node) {
  Cluster cluster(1, shape);
  cluster.network().between_sites().delay = {17ms, 19ms};
  fake::LinkConditions& route = cluster.network().own_route(node);
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(2s);
  route.bytes_per_second = 20 * kKiB;
  cluster.traffic().start({.chain_gap = 200ms, .longest_chain = 5});
  // A host then brings nothing, and is left behind.
  if (node.starts_with("east")) cluster.network().reset(node, "west");
  for (Nanos passed{}; passed < 35s; passed += 1s) {
    cluster.run_for(1s);
    ASSERT_LT(cluster.fresh_status("west").lag.value_or(1h) / 1s, 25) << passed / 1s;
  }
}

TEST(KnownBug, AStandbyNodeWithAThinRouteHoldsNoImageBack) {
  expect_commits_past_a_thin_route({.west_nodes = 3}, "west-0");
}

TEST(KnownBug, AHostWithAThinRouteHoldsNoImageBack) {
  expect_commits_past_a_thin_route({}, "east-1");
}

TEST(KnownBug, AHostWhoseBacklogTricklesOverAThinRouteTakesAnother) {
  Cluster cluster(1, with_data_bytes({}, 32 * kMiB));
  fake::LinkConditions& route = cluster.network().own_route("east-1");
  ASSERT_OK(start_and_rest(cluster));
  route.bytes_per_second = 100 * kKiB;
  for (std::uint64_t at = 0; at < 32 * kMiB; at += 64 * kKiB) {
    cluster.traffic().client("east", "s1").write({1, at, 64 * kKiB}, false);
    cluster.run_for(100ms);
  }
  EXPECT_LT(cluster.fresh_status("west").lag.value_or(1h) / 1s, 30);
}

TEST(KnownBug, AHostThatIsVeryFarFromItsLeaderIsPartOfACut) {
  Cluster cluster(1, Shape{});
  ASSERT_OK(start_and_rest(cluster));
  const std::string number = cluster.fresh_status("east").leader == "east-0" ? "1" : "0";
  cluster.machine("east-" + number).timing().network = 600ms;
  for (int read = 0; read < 2000; ++read) {
    cluster.traffic().client("east", "s" + number).read({0, 0, 512});
    cluster.run_for(20ms);
  }
  EXPECT_LT(cluster.fresh_status("west").lag.value_or(1h) / 1s, 30);
}

TEST(KnownBug, AHostThatShipsSlowerThanItWritesHoldsNoImageBack) {
  Cluster cluster(1, {.journal_bytes = 32 * kMiB, .mirrors = config::Mirrors::kOn});
  ASSERT_OK(cluster.start(kLight));
  cluster.machine("east-2").timing().background_job = {400ms, 400ms};
  for (int write = 0; write < 100; ++write) {
    cluster.traffic().client("east", "s2").write({1, 0, 256 * kKiB}, false);
    cluster.run_for(400ms);
  }
  EXPECT_LT(cluster.fresh_status("west").lag.value_or(1h) / 1s, 30);
}

TEST(KnownBug, WritesGoOnWithNoEtcdAndNoNeighbour) {
  Cluster cluster(1, Shape{.mirrors = config::Mirrors::kOn});
  ASSERT_OK(start_and_rest(cluster));
  ASSERT_OK(cluster.await("mirrors",
                          [&] { return first_shard_of(cluster, "east-0").exposure().empty(); }));
  cluster.world().etcd("east").faults().down = true;
  cluster.machine("east-1").kill();
  cluster.machine("east-2").kill();
  EXPECT_OK(save(cluster, "s0"));
}

}  // namespace
}  // namespace tidemark::simulator
