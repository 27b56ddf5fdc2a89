// Faults that look like something else to the nodes. test_open_unwatched.py says why each fails.
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

TEST(KnownBug, AFarHostOfTwoHoldsNoImageBack) {
  Cluster cluster(1, Shape{.east_nodes = 2, .shards = 2, .cut_period = 100ms});
  ASSERT_OK(cluster.start(kLight));
  const std::string far = cluster.fresh_status("east").leader == "east-0" ? "1" : "0";
  cluster.machine("east-" + far).timing().network = 600ms;
  for (Nanos passed{}; passed < 36s; passed += 20ms) {
    Client& client = cluster.traffic().client("east", "s" + far);
    if (client.is_ready()) client.write({0, 0, 512}, false);
    cluster.run_for(20ms);
  }
  SCOPED_TRACE("the promise");
  EXPECT_LT(cluster.fresh_status("west").lag.value_or(1h) / 1s, 30);
}

TEST(KnownBug, AHostThatLosesItsPeersAndShipsLateMissesNoPatientCut) {
  Cluster cluster(1);
  cluster.network().between_sites().delay = {17ms, 19ms};
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(2s);
  const std::string far = cluster.fresh_status("east").leader == "east-0" ? "east-1" : "east-0";
  const std::string shard = "s" + far.substr(5);
  for (const std::string& other : cluster.config().nodes_of("east")) {
    if (other != far) cluster.network().partition(far, other);
  }
  Lifetime lifetime;
  std::function<void()> read = [&] {
    Client& client = cluster.traffic().client("east", shard);
    if (client.is_ready()) client.write({0, 0, 512}, false);
    cluster.world().after(8ms, lifetime.guard([&] { read(); }));
  };
  read();
  cluster.machine(far).timing().background_job = {150ms, 150ms};
  for (int write = 1; write <= 500; ++write) {
    cluster.traffic().client("east", shard).write({1, 0, 48 * kKiB}, false);
    cluster.run_for(50ms);
    if (write % 20 != 0) continue;
    SCOPED_TRACE("the promise");
    ASSERT_LT(cluster.fresh_status("west").lag.value_or(1h) / 1s, 14) << write;
  }
}

}  // namespace
}  // namespace tidemark::simulator
