// The link dies, and its channels stay open until their limit of silence.
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

TEST(DeadLink, GetsNothingMoreOnceReceiptsHaveStopped) {
  Cluster cluster(
      1, {.east_nodes = 1, .shards = 1, .data_bytes = 16 * kMiB, .journal_bytes = 64 * kMiB});
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.read_back("east"));
  cluster.run_for(1s);
  auto shipped = [&] {
    return cluster.hosts().node("east-0")->status({}).shards(0).shipped_bytes();
  };
  cluster.network().partition("east", "west");
  cluster.run_for(1200ms);
  const std::uint64_t before = shipped();
  cluster.traffic().client("east", "s0").write({1, 0, 64 * kKiB}, false);
  cluster.run_for(1s);
  EXPECT_EQ(shipped(), before);
  cluster.network().heal_all();
  EXPECT_OK(cluster.catch_up());
}

}  // namespace
}  // namespace tidemark::simulator
