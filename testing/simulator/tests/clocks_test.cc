// The lag under slewed clocks. The oracle holds every status against the true one.
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

// unslewed-lag
TEST(Clocks, NoSlewOrSuspendUnderstatesTheLagOfAnOutage) {
  for (const double east : {-83'333, 83'333}) {
    for (const double west : {-83'333, 83'333}) {
      Cluster cluster(1, Shape{.east_nodes = 1, .west_nodes = 1, .shards = 1});
      fake::Machine& standby = cluster.machine("west-0");
      cluster.machine("east-0").clock().set_slew_ppm(east);
      standby.clock().set_slew_ppm(west);
      ASSERT_OK(cluster.start(kLight));
      cluster.run_for(2s);
      cluster.network().partition("east", "west");
      cluster.run_for(4s);
      standby.pause();
      standby.clock().suspend(2s);
      cluster.run_for(2s);
      standby.resume();
      cluster.hosts().start("west-0");
      cluster.run_for(4s);
      for (const char* site : {"east", "west"}) {
        const Nanos lag = cluster.fresh_status(site).lag.value_or(0s);
        EXPECT_GT(lag, 10s) << site;
        EXPECT_LT(lag, 10800ms) << site;
      }
      EXPECT_OK(cluster.oracle().verdict());
    }
  }
}

}  // namespace
}  // namespace tidemark::simulator
