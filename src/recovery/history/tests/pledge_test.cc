// What happens to a history between `promote --at` and the rollback.
#include <gmock/gmock.h>

#include "env/whole_file.h"
#include "history/tests/rig.h"
#include "history/window.h"
#include "simulator/tests/scenario.h"
#include "undo/layer.h"

namespace tidemark::history {
namespace {

class Pledge : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(rig.start());
    rig.run_for(3s);
    point = rig.inspect().points.at(1);
  }
  void expect_promotion() {
    ASSERT_OK(rig.reserve(point));
    ASSERT_OK(rig.promote_at(point.cut()));
    EXPECT_OK(rig.read_back("west"));
  }
  void heal_and_restart() {
    disk.faults() = {};
    rig.hosts().start("west-0");
    rig.run_for(3s);
  }

  Rig rig{1, with_history()};
  fake::Disk& disk = rig.machine("west-0").disk();
  proto::Point point;
};

// pledge-the-history
TEST_F(Pledge, OutlastsAFullDisk) {
  ASSERT_OK(rig.reserve(point));
  disk.faults().capacity = disk.bytes_used();
  rig.run_for(3s);
  disk.faults() = {};
  rig.run_for(3s);
  expect_promotion();
}

TEST_F(Pledge, OutlastsFailedReadsWritesAndSyncsOverRestarts) {
  ASSERT_OK(rig.reserve(point));
  for (int round = 0; round < 40; ++round) {
    disk.faults().read_error_chance = disk.faults().write_error_chance = 0.02;
    disk.faults().sync_error_chance = 0.05;
    rig.run_for(300ms);
    if (round % 2 == 0) rig.machine("west-0").power_cut();
    rig.hosts().start("west-0");
  }
  heal_and_restart();
  expect_promotion();
}

TEST_F(Pledge, EndsIfNoPromotionFollows) {
  ASSERT_OK(rig.reserve(point));
  EXPECT_THAT(rig.fresh_status("west").problems,
              testing::Contains(testing::HasSubstr("adds no points")));
  rig.traffic().stop();
  rig.run_for(kReserveTime + 5s);
  EXPECT_GT(rig.inspect().points.at(0).unix_ms(), point.unix_ms());
  EXPECT_THAT(disk.files(), testing::Not(testing::Contains(testing::HasSubstr("pledged"))));
}

TEST_F(Pledge, IsGivenBackUnlessAnotherRunHasOneToo) {
  for (const bool has_another : {false, true}) {
    inspect::SiteDrill run(rig.env(), rig.config(), "west");
    ASSERT_TRUE(!has_another || rig.reserve(point));
    ASSERT_OK(rig.wait_for<Result<inspect::Reservation>>(
        [&](auto done) { run.reserve(point.unix_ms() * 1ms, true, done); }));
    run.end_pledge([] {});
    rig.run_for(1s);
    const std::size_t points = rig.inspect().points.size();
    rig.run_for(3s);
    EXPECT_EQ(rig.inspect().points.size() == points, has_another);
  }
}

// promote-only-pledged-copies
TEST_F(Pledge, ACopyThatMissedItDoesNotServe) {
  rig.hosts().wipe("west-0");
  rig.run_for(3s);
  ASSERT_OK(rig.reserve(point));
  heal_and_restart();
  ASSERT_OK(rig.catch_up());
  const auto epoch = rig.promote_at(point.cut());
  ASSERT_OK(epoch);
  EXPECT_EQ(epoch->owners().at("s0"), "west-1");
  EXPECT_OK(rig.read_back("west"));
}

// promote-only-pledged-copies
TEST_F(Pledge, NothingChangesIfEveryCopyMissedIt) {
  const auto refused = rig.promote_at(point.cut());
  EXPECT_THAT(refused ? "" : refused.error().message, testing::HasSubstr("nothing was changed"));
  EXPECT_OK(rig.promote("west"));
}

TEST_F(Pledge, APointThatOneCopyWasAwayForIsPromotedFromTheOther) {
  rig.machine("west-0").kill();
  rig.run_for(4s);
  point = rig.inspect().points.back();
  rig.run_for(1s);
  heal_and_restart();
  ASSERT_OK(rig.catch_up());
  ASSERT_NO_FATAL_FAILURE(expect_promotion());
  EXPECT_EQ(rig.oracle().epoch().owners().at("s0"), "west-1");
  ASSERT_OK(rig.rejoin("east"));
  EXPECT_OK(rig.catch_up());
}

config::Config one_shard_with_history() {
  config::Config config = simulator::config_of({.east_nodes = 1, .shards = 1});
  config.history = with_history(5min).history;
  return config;
}

class PointFromWithinADispute : public testing::Test {
 protected:
  void SetUp() override;
  bool has_junk(const std::string& node) {
    return env::read_file(rig.machine(node).disk(), "/data/shards/s0/volumes/s0.data", kMiB)
        .value()
        .starts_with("junk");
  }

  Rig rig{1, one_shard_with_history()};
  proto::Point point;
};

void PointFromWithinADispute::SetUp() {
  ASSERT_OK(rig.start(simulator::kLight));
  ASSERT_OK(rig.catch_up());
  rig.run_for(5s);
  rig.machine("west-0").kill();
  fake::Disk& disk = rig.machine("west-0").disk();
  Bytes junk = env::read_file(disk, "/data/shards/s0/volumes/s0.data", kMiB).value();
  junk.replace(0, 4, "junk");
  ASSERT_OK(env::replace_file(disk, "/data/shards/s0/volumes/s0.data", junk));
  ASSERT_OK(env::replace_file(disk, "/data/shards/s0/trust-volume-s0.data", ""));
  rig.hosts().start("west-0");
  rig.world().run_for(15s);  // The oracle objects to the file, and would end the run.
  point = rig.inspect().points.back();
  ASSERT_OK(rig.machine("east-0").disk().remove("/data/shards/s0/disputed"));
  rig.world().run_for(20s);
  ASSERT_THAT(rig.fresh_status("west").problems, testing::IsEmpty());
}

TEST_F(PointFromWithinADispute, IsRefusedWithAWayOutIfOnlyTheTrustedCopyCanGoBack) {
  rig.machine("west-1").disk().faults().read_error_chance = 1;
  const auto refused = rig.reserve(point);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("stop the node that has failed"));
  rig.machine("west-1").kill();
  rig.world().run_for(10s);
  EXPECT_OK(rig.reserve(point));
}

TEST_F(PointFromWithinADispute, IsNotPromotedOnTheTrustedCopy) {
  ASSERT_OK(rig.reserve(point));
  const auto epoch = rig.promote_at(point.cut());
  ASSERT_OK(epoch);
  rig.world().run_for(5s);
  const auto volume = rig.hosts().host(epoch->owners().at("s0"))->open("s0.data");
  ASSERT_OK(volume);
  const auto served =
      rig.desk().await<Result<Bytes>>([&](const auto& done) { (*volume)->read(0, 512, done); });
  ASSERT_OK(served);
  EXPECT_FALSE(served->starts_with("junk"));
}

// a-trusted-file-has-no-past
TEST_F(PointFromWithinADispute, TakesNoSecondCopyBackToWhatATrustedFileHeld) {
  ASSERT_OK(rig.reserve(point));
  const auto epoch = rig.promote_at(point.cut());
  ASSERT_OK(epoch);
  ASSERT_EQ(epoch->owners().at("s0"), "west-1");
  rig.world().run_for(30s);
  EXPECT_FALSE(has_junk("west-0"));
}

TEST_F(PointFromWithinADispute, IsPromotedRightWhileTheOtherCopyIsStarting) {
  rig.machine("west-1").kill();
  rig.world().run_for(10s);
  rig.machine("east-0").kill();
  rig.machine("west-1").timing().disk = 20ms;
  rig.hosts().start("west-1");
  rig.world().run_for(100ms);
  ASSERT_OK(rig.reserve(point));
  ASSERT_OK(rig.promote_at(point.cut()));
  rig.world().run_for(30s);
  for (const char* node : {"west-0", "west-1"}) EXPECT_FALSE(has_junk(node));
}

TEST_F(PointFromWithinADispute, IsRightOnTheTrustedCopyAlone) {
  for (const char* node : {"east-0", "west-1"}) rig.machine(node).kill();
  rig.world().run_for(10s);
  ASSERT_OK(rig.reserve(point));
  const auto drill = rig.start_drill(&point);
  ASSERT_OK(drill);
  const auto volume = rig.open(*drill, "s0", "s0.data");
  ASSERT_OK(volume);
  const auto shown =
      rig.desk().await<Result<Bytes>>([&](const auto& done) { (*volume)->read(0, 512, done); });
  ASSERT_OK(shown);
  EXPECT_FALSE(shown->starts_with("junk"));
}

// a-failed-read-is-no-tear
TEST(Layer, AnEntryThatCannotBeReadIsNotCutOff) {
  fake::Disk disk;
  ASSERT_OK(disk.make_folders("/history"));
  auto layer = undo::Layer::create(disk, "/history", {});
  ASSERT_OK(layer);
  ASSERT_OK(layer->add({VolumeId{1}, 0, 3}, "old"));
  ASSERT_OK(layer->sync());
  const std::uint64_t length = layer->length();
  disk.faults().keep_chance = 0;
  disk.power_cut();  // It takes the last seal.

  layer = undo::Layer::open(disk, "/history/" + undo::Layer::name_of(0));
  ASSERT_OK(layer);
  disk.faults().read_error_chance = 1;
  EXPECT_FALSE(layer->recover_tail());
  disk.faults() = {};
  ASSERT_OK(layer->recover_tail());
  EXPECT_EQ(layer->length(), length);
}

}  // namespace
}  // namespace tidemark::history
