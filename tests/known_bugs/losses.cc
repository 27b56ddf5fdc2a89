// Open bugs that lose data, or a part of the past. test_open_losses.py says why each fails.
#include "inspect/site_drill.h"
#include "node/host.h"
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

config::Config with_history() {
  config::Config config = config_of({.east_nodes = 1, .shards = 1});
  config.history.window = 5min;
  config.history.interval = 500ms;
  return config;
}

std::vector<history::proto::Point> points_of(Cluster& cluster) {
  inspect::SiteDrill drill(cluster.console("west").env(), cluster.config(), "west");
  return cluster.desk()
      .await<inspect::DrillStatus>([&](const auto& done) { drill.inspect(done); })
      .points;
}

Status pledge(Cluster& cluster, const history::proto::Point& point) {
  inspect::SiteDrill drill(cluster.console("west").env(), cluster.config(), "west");
  TRY(cluster.desk().await<Result<inspect::Reservation>>(
      [&](const auto& done) { drill.reserve(point.unix_ms() * 1ms, true, done); }));
  return {};
}

TEST(KnownBug, AKilledPromotionDoesNotStopTheHistory) {
  Cluster cluster(1, with_history());
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(3s);
  ASSERT_OK(pledge(cluster, points_of(cluster).at(1)));
  cluster.run_for(1s);
  const std::size_t before = points_of(cluster).size();
  cluster.run_for(30s);
  SCOPED_TRACE("the promise");
  EXPECT_GT(points_of(cluster).size(), before);
}

}  // namespace
}  // namespace tidemark::simulator
