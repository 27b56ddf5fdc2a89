// Faults that look like something else to the nodes. test_open_unwatched.py says why each fails.
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

TEST(KnownBug, NoCutPassesASealThatWasBrokenWhileItsPeersLackedEtcd) {
  Cluster cluster(1, Shape{.mirrors = config::Mirrors::kOff, .start_unconfirmed = true});
  fake::Etcd& etcd = cluster.world().etcd("east");
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.hosts().stop("east-0");
  cluster.run_for(6s);
  const auto sealed = etcd.snapshot();
  etcd.faults().unreachable_from = {"east-1", "east-2"};
  cluster.network().isolate("east-0");
  cluster.hosts().start("east-0");
  ASSERT_OK(
      cluster.await("a client", [&] { return cluster.traffic().client("east", "s0").is_ready(); }));
  cluster.traffic().client("east", "s0").write({0, 0, 512}, true);
  ASSERT_OK(await_answers(cluster));
  const std::uint64_t before = cluster.oracle().whole_cut();
  cluster.machine("east-0").power_cut();
  etcd.roll_back(sealed);
  etcd.faults() = {};
  cluster.run_for(15s);
  SCOPED_TRACE("the promise");
  EXPECT_LE(cluster.oracle().whole_cut(), before + 2);  // Those may have been on their way.
}

TEST(KnownBug, AFarHostOfTwoHoldsNoImageBack) {
  Cluster cluster(1, Shape{.east_nodes = 2, .shards = 2, .cut_period = 100ms});
  ASSERT_OK(cluster.start(kLight));
  const std::string far = cluster.fresh_status("east").leader == "east-0" ? "1" : "0";
  cluster.machine("east-" + far).timing().network = 600ms;
  for (Nanos passed{}; passed < 36s; passed += 20ms) {
    Client& client = cluster.traffic().client("east", "s" + far);
    if (client.is_ready()) client.read({0, 0, 512});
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
    if (client.is_ready()) client.read({0, 0, 512});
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
