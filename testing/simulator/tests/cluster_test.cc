#include "simulator/cluster.h"

#include "simulator/expect.h"

namespace tidemark::simulator {
namespace {

TEST(Cluster, CatchesUpAfterAPowerCutAndPromotes) {
  Cluster cluster;
  ASSERT_OK(cluster.start());
  cluster.run_for(1s);
  cluster.machine("west-0").power_cut();
  cluster.run_for(2s);
  cluster.hosts().start("west-0");
  ASSERT_OK(cluster.catch_up());
  ASSERT_OK(cluster.promote("west"));
  EXPECT_FALSE(cluster.oracle().began_with_loss(cluster.oracle().epoch()));
  EXPECT_GT(cluster.oracle().cuts_checked(), 30);
  EXPECT_GT(cluster.traffic().answers(), 300);
}

}  // namespace
}  // namespace tidemark::simulator
