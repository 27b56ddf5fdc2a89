// The messages that a leader handles for each cut.
#include "simulator/tests/scenario.h"
#include "site/coordinator.h"

namespace tidemark::simulator {
namespace {

TEST(LeaderLoad, AStandbyNodeReportsOnceACutHoweverManyShardsItHolds) {
  constexpr int kStandbyNodes = 2;
  Cluster cluster(1, Shape{.east_nodes = 4, .west_nodes = kStandbyNodes, .shards = 16});
  std::uint64_t reports = 0;
  cluster.network().tap([&](const fake::Network::Route& route, const env::Message&) {
    if (route.service == site::kService && !route.is_reply && route.to.starts_with("west")) {
      ++reports;
    }
  });
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(2s);
  const auto committed = [&] { return first_shard_of(cluster, "west-0").committed_cut(); };
  const std::uint64_t before = committed();
  reports = 0;
  cluster.run_for(2s);
  const std::uint64_t cuts = committed() - before;
  EXPECT_GE(cuts, 70);
  EXPECT_LE(reports, 2 * cuts * kStandbyNodes);
}

}  // namespace
}  // namespace tidemark::simulator
