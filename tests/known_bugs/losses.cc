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

bool comes_to_serve(Cluster& cluster, const std::string& node) {
  const auto serves = [&] { return cluster.hosts().host(node)->open("s0.data").has_value(); };
  return cluster.world().run_until(serves, 30s);
}

TEST(KnownBug, AnOldDiskAndAnEmptiedEtcdConfirmNoDeposedSource) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.run_for(2s);
  cut_power(cluster, "east");
  const auto disk = cluster.machine("west-0").disk().snapshot();
  ASSERT_OK(cluster.promote("west"));
  cut_power(cluster, "west");
  cluster.machine("west-0").disk().restore(disk);
  cluster.world().etcd("west").wipe();
  cluster.hosts().start_the_dead();
  SCOPED_TRACE("the promise");
  EXPECT_FALSE(comes_to_serve(cluster, "east-0"));
}

TEST(KnownBug, AHandoverOnOneVoteOutlastsItsHeirAndABackupOfEtcd) {
  Cluster cluster(1, {.east_nodes = 4, .shards = 1, .source_copies = 2, .move_after = 2s});
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(5s);
  cluster.machine("east-2").kill();
  cluster.run_for(10s);
  const auto backup = cluster.world().etcd("east").snapshot();
  cluster.network().partition("east", "west");
  cluster.machine("east-0").kill();
  cluster.run_for(25s);
  ASSERT_OK(cluster.confirm("east"));
  ASSERT_TRUE(comes_to_serve(cluster, "east-1"));
  cluster.run_for(2s);
  cut_power(cluster, "east");
  cluster.run_for(1s);
  cluster.world().etcd("east").roll_back(backup);
  cluster.network().heal_all();
  for (const char* node : {"east-0", "east-2"}) cluster.hosts().start(node);
  SCOPED_TRACE("the promise");
  EXPECT_FALSE(comes_to_serve(cluster, "east-0"));
}

}  // namespace
}  // namespace tidemark::simulator
