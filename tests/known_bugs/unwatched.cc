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

}  // namespace
}  // namespace tidemark::simulator
