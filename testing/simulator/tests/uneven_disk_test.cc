// The standby's disks take any load, but mostly sync 50 ms later than at their best. The link is
// healthy.
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

constexpr std::uint64_t kBacklogBytes = 16 * kMiB;  // For each shard.

void keep_busy(Cluster& cluster, int step = 0) {
  for (const std::string& node : cluster.config().nodes_of("west")) {
    cluster.machine(node).timing().disk = step % 8 == 0 ? 0ms : 50ms;
  }
  cluster.world().after(100ms, [&, step] { keep_busy(cluster, step + 1); });
}

TEST(UnevenStandbyDisks, DoNotPassForAQueueOnTheLink) {
  Cluster cluster(
      1, {.east_nodes = 2, .shards = 2, .data_bytes = kBacklogBytes, .journal_bytes = 64 * kMiB});
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.read_back("east"));
  keep_busy(cluster);
  cluster.run_for(3s);
  cluster.network().partition("east", "west");
  for (const std::string shard : {"s0", "s1"}) {
    for (std::uint64_t at = 0; at < kBacklogBytes; at += 256 * kKiB) {
      cluster.traffic().client("east", shard).write({1, at, 256 * kKiB}, false);
    }
  }
  cluster.run_for(4s);
  cluster.network().heal_all();
  const Nanos healed_at = cluster.world().now();
  ASSERT_OK(cluster.await("the backlog to drain",
                          [&] { return cluster.console("west").status().lag.value_or(1h) < 1s; }));
  EXPECT_LT(cluster.world().now() - healed_at, 1500ms);
  EXPECT_OK(cluster.catch_up());
}

}  // namespace
}  // namespace tidemark::simulator
