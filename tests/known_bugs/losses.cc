// Open bugs that lose data, or a part of the past. test_open_losses.py says why each fails.
#include "inspect/site_drill.h"
#include "node/host.h"
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

TEST(KnownBug, ACrashedHostIsNotRemovedWithStaleFilesAfterEtcdWasEmptied) {
  Cluster cluster(1, Shape{.mirrors = config::Mirrors::kOff});
  ASSERT_OK(cluster.start(kLight));
  cluster.network().partition("east-2", "west");
  cluster.run_for(200ms);
  ASSERT_GT(first_shard_of(cluster, "east-2").journal_used_bytes(), 0);
  cluster.machine("east-2").power_cut();
  cluster.world().etcd("east").roll_back({});
  cluster.run_for(30s);
  config::Config file = cluster.config();
  file.shards.erase("s2");
  file.nodes.erase("east-2");
  cluster.edit(file);
  admin::Desk desk = cluster.desk();
  SCOPED_TRACE("the promise");
  EXPECT_FALSE(cluster.hosts().reload(desk, {.may_remove = true}));
}

Status start_drill(Cluster& cluster) {
  inspect::SiteDrill drill(cluster.console("west").env(), cluster.config(), "west");
  TRY(cluster.desk().await<Result<inspect::DrillStatus>>(
      [&](const auto& done) { drill.start(std::nullopt, done); }));
  return {};
}

TEST(KnownBug, NoSecondDrillStartsOnACopyThatNeverMetTheFirst) {
  Cluster cluster(1, {.east_nodes = 1, .shards = 1});
  ASSERT_OK(cluster.start(kLight));
  cluster.machine("west-1").kill();
  cluster.run_for(5s);
  ASSERT_OK(start_drill(cluster));
  cluster.machine("west-0").pause();
  cluster.hosts().start("west-1");
  cluster.run_for(20s);
  SCOPED_TRACE("the promise");
  EXPECT_FALSE(start_drill(cluster));
}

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
