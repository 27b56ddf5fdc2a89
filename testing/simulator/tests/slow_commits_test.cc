// The standby's etcd takes far longer for a commit than the source takes for a cut.
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

// Each commit lets 250 cuts pass.
TEST(SlowCommits, TakeTheNewestCutThatAllHold) {
  Shape shape = kTwoShards;
  shape.cut_period = 2ms;
  Cluster cluster(1, shape);
  ASSERT_OK(cluster.start({.chain_gap = 2ms, .longest_chain = 1, .bulk_bytes_per_second = 0}));
  cluster.world().etcd("west").faults().latency = {250ms, 250ms};
  cluster.run_for(6s);
  EXPECT_LT(cluster.fresh_status("west").lag.value_or(1h) / 1ms, 1300);
  cut_power(cluster, "east");
  cluster.world().etcd("west").faults() = {};
  EXPECT_OK(cluster.promote("west"));
}

}  // namespace
}  // namespace tidemark::simulator
