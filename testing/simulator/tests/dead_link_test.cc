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

TEST(FlappingLink, AShortFlapCostsNoPartOfACycleThatOnlyOneCopyHas) {
  constexpr std::uint64_t kBytes = 4 * kMiB;
  Cluster cluster(
      1, {.east_nodes = 1, .shards = 1, .data_bytes = kBytes, .save_bytes = 0, .spool_bytes = 0});
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.run_for(2s);
  cluster.network().partition("east", "west");
  for (std::uint64_t at = 0; at < kBytes; at += 16 * kKiB) {
    cluster.traffic().client("east", "s0").write({1, at, 16 * kKiB}, false);
  }
  ASSERT_OK(await_answers(cluster));
  cluster.run_for(15s);
  for (const char* copy : {"west-0", "west-1"}) cluster.network().block(copy, "ship/s0");
  cluster.network().reset("west-0", "west-1");
  cluster.network().between_sites().bytes_per_second = 400 * kKiB;
  cluster.network().heal("east", "west");
  auto left = [&] { return first_shard_of(cluster, "east-0").backlog_bytes(); };
  ASSERT_OK(cluster.await("half of it", [&] { return left() < kBytes / 2; }));
  cluster.network().reset("east", "west");
  for (int look = 0; look < 30; ++look) {
    cluster.run_for(100ms);
    ASSERT_LT(left(), kBytes / 2) << look;
  }
}

// Nine flaps are enough if the source always comes back to the same copy.
TEST(FlappingLink, AResyncEndsThoughEachFlapChangesTheCopy) {
  constexpr std::uint64_t kBytes = 8 * kMiB;
  Cluster cluster(
      1, {.east_nodes = 1, .shards = 1, .data_bytes = kBytes, .save_bytes = 0, .spool_bytes = 0});
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.run_for(2s);
  cluster.network().partition("east", "west");
  for (std::uint64_t at = 0; at < kBytes; at += 16 * kKiB) {
    cluster.traffic().client("east", "s0").write({1, at, 16 * kKiB}, false);
  }
  ASSERT_OK(await_answers(cluster));
  cluster.run_for(15s);
  cluster.network().between_sites().bytes_per_second = 80 * kKiB;
  int flaps = 0;
  for (; flaps < 12 && cluster.fresh_status("west").lag.value_or(1h) > 10s; ++flaps) {
    cluster.network().heal_all();
    cluster.network().partition("east", flaps % 2 == 0 ? "west-0" : "west-1");
    cluster.run_for(7s);
    cluster.network().partition("east", "west");
    cluster.run_for(3s);
  }
  EXPECT_LT(flaps, 12);
  cluster.network().heal_all();
  cluster.network().between_sites().bytes_per_second = 0;
  EXPECT_OK(cluster.catch_up());
}

}  // namespace
}  // namespace tidemark::simulator
