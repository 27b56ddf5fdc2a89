// Open bugs of commands that go back or change roles. test_open_commands.py says why each fails.
#include "admin/detachment.h"
#include "env/whole_file.h"
#include "restore/rollback.h"
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

constexpr std::uint64_t kBytes = 12 * kMiB;

Status overwrite(Cluster& cluster, const std::string& part, std::size_t volume) {
  for (std::uint64_t at = 0; at < kBytes; at += 128 * kKiB) {
    cluster.traffic().client("east", part).write({volume, at, 128 * kKiB}, false);
    cluster.run_for(40ms);
    TRY(await_answers(cluster));
  }
  return cluster.catch_up();
}

Status keep_a_snapshot(Cluster& cluster) {
  admin::Desk desk = cluster.desk();
  inspect::SiteSnapshots snapshots(desk.env(), desk.config(), "west");
  TRY(desk.await<Result<history::SnapshotStatus>>(
      [&](const auto& done) { snapshots.create({"good"}, done); }));
  return {};
}

Status roll_back(Cluster& cluster, restore::Meter& meter) {
  admin::Desk desk = cluster.desk();
  const auto agree = [](const auto&) { return Status{}; };
  cluster.traffic().client(cluster.source(), "s0").stay_away();
  return restore::roll_back(desk, {cluster.source(), {"s0"}, "good"}, {agree, agree, [] {}}, meter);
}

TEST(KnownBug, ATrimOfAPartedDatabaseHoldsNoPromotionUp) {
  config::Config config = config_of({.east_nodes = 2,
                                     .west_nodes = 1,
                                     .shards = 2,
                                     .data_bytes = kBytes,
                                     .mirrors = config::Mirrors::kOff});
  config.shards.at("s0").volumes[1].database = config.shards.at("s1").volumes[0].database = "a";
  Cluster cluster(1, config);
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(overwrite(cluster, "s0.data", 0));
  cluster.machine("east-1").power_cut();
  cluster.run_for(10s);
  admin::Desk desk = cluster.desk();
  ASSERT_OK(admin::detach(desk, {"s1"}, true));
  fake::Disk& disk = cluster.machine("west-0").disk();
  disk.faults().capacity = disk.bytes_used() + kBytes * 3 / 4;
  cluster.run_for(1s);
  cluster.traffic().client("east", "s0.data").zero({0, 0, kBytes}, false);
  cluster.run_for(5s);
  cut_power(cluster, "east");
  cluster.console("west").begin_promotion();
  SCOPED_TRACE("the promise");
  EXPECT_OK(cluster.await_command("west"));
}

TEST(KnownBug, APromotedSiteWithOneCopyRollsBack) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(keep_a_snapshot(cluster));
  ASSERT_OK(cluster.catch_up());
  cut_power(cluster, "east");
  ASSERT_OK(cluster.promote("west"));
  restore::Meter meter;
  SCOPED_TRACE("the promise");
  EXPECT_OK(roll_back(cluster, meter));
}

TEST(KnownBug, APromotedSiteRollsBackBesideATrustedVolumeOfItsSecondCopy) {
  Cluster cluster(1, {.east_nodes = 1, .shards = 1});
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(keep_a_snapshot(cluster));
  ASSERT_OK(cluster.catch_up());
  cut_power(cluster, "east");
  ASSERT_OK(cluster.promote("west"));
  cluster.run_for(5s);
  cluster.machine("west-1").kill();
  ASSERT_OK(env::replace_file(cluster.machine("west-1").disk(),
                              folder_of("s0") + "/trust-volume-s0.data", ""));
  cluster.hosts().start("west-1");
  cluster.run_for(10s);
  restore::Meter meter;
  SCOPED_TRACE("the promise");
  EXPECT_OK(roll_back(cluster, meter));
}

TEST(KnownBug, NoOtherProgramTakesTheRoomOfARollback) {
  Cluster cluster(1, with_data_bytes(kOnePair, kBytes));
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(overwrite(cluster, "s0", 1));
  ASSERT_OK(keep_a_snapshot(cluster));
  ASSERT_OK(overwrite(cluster, "s0", 1));
  restore::Meter meter;
  fake::Disk& disk = cluster.machine("west-0").disk();
  std::unique_ptr<env::Timer> filler = cluster.desk().env().loop.timer([&] {
    meter.running > 0 ? void(disk.faults().capacity = disk.bytes_used()) : filler->set(1ms);
  });
  filler->set(1ms);
  ASSERT_OK(roll_back(cluster, meter));
  SCOPED_TRACE("the promise");
  EXPECT_THAT(cluster.desk().look("west").coverage.unprotected_volumes, testing::IsEmpty());
}

TEST(KnownBug, ASwitchoverIsCancelledThoughTheSourcesEtcdHasFailedSince) {
  Cluster cluster(1);
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.oracle().expect_handover(true);
  admin::proto::Request order;
  order.set_quiesce(true);
  ASSERT_OK(cluster.desk().order("east", order));
  cluster.world().etcd("east").faults().down = true;
  cluster.console("west").begin_switchover(/*cancels=*/true);
  SCOPED_TRACE("the promise");
  EXPECT_OK(cluster.await_command("west"));
}

}  // namespace
}  // namespace tidemark::simulator
