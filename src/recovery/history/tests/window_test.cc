#include <gmock/gmock.h>

#include "history/tests/rig.h"
#include "inspect/moment.h"
#include "undo/recorder.h"

namespace tidemark::history {
namespace {

class WindowSeeds : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeded, WindowSeeds, testing::Range<std::uint64_t>(1, 9));

std::vector<std::string> layer_files(Rig& rig, const std::string& node) {
  std::vector<std::string> files = rig.machine(node).disk().files();
  std::erase_if(files, [](const std::string& path) { return !path.contains("s0/history/0"); });
  return files;
}

TEST_P(WindowSeeds, EveryPointOutlastsCrashes) {
  Rig rig(GetParam(), with_history());
  ASSERT_OK(rig.start());
  rig.run_for(2s);
  const std::uint64_t first = rig.inspect().points.at(0).cut().number();
  for (int round = 0; round < 4; ++round) {
    rig.crash(rig.world().random().chance(0.5) ? "west-0" : "west-1");
    rig.run_up_to(4s);
  }
  ASSERT_OK(rig.catch_up());
  rig.traffic().start();
  EXPECT_EQ(rig.inspect().points.at(0).cut().number(), first);
  ASSERT_OK(rig.check_every_point());
}

TEST_P(WindowSeeds, OutlastsAPowerCutWhileDataIsStaged) {
  Rig rig(GetParam(), staging_config());
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.begin_staging());
  const std::uint64_t first = rig.inspect().points.at(0).cut().number();
  rig.crash("west-0");
  rig.run_up_to(3s);
  rig.crash("west-0");
  ASSERT_OK(rig.catch_up(60s));
  EXPECT_EQ(rig.inspect().points.at(0).cut().number(), first);
  ASSERT_OK(rig.check_every_point());
}

TEST_P(WindowSeeds, APromotionInThePastOutlastsCrashes) {
  Rig rig(GetParam(), with_history());
  ASSERT_OK(rig.start());
  rig.run_for(4s);
  const proto::Point wanted = rig.inspect().points.at(2);
  const auto seen = rig.start_drill(&wanted);
  ASSERT_OK(seen);
  ASSERT_OK(rig.check(*seen));
  ASSERT_OK(rig.reserve(wanted));
  rig.traffic().stop();

  rig.machine("west-0").disk().crash_after(rig.world().random().below(600), fake::Crash::kPowerCut);
  std::ignore = rig.promote_at(wanted.cut());
  rig.machine("west-0").disk().disarm();
  rig.machine("west-1").power_cut();
  rig.hosts().start_the_dead();
  rig.run_for(3s);
  std::ignore = rig.reserve(wanted);  // As the command does, unless the site is promoted already.
  const auto epoch = rig.promote_at(wanted.cut());
  ASSERT_OK(epoch);
  EXPECT_EQ(epoch->back_to().number(), wanted.cut().number());
  ASSERT_OK(rig.read_back("west"));
}

TEST(Window, TheNewestListedPointCanBeReservedThoughOneCopyIsSlow) {
  Rig rig(1, with_history());
  ASSERT_OK(rig.start());
  rig.run_for(3s);
  rig.machine("west-1").timing().urgent_job = {1ms, 3ms};
  auto newest = [&] { return rig.inspect().points.back(); };
  const std::uint64_t listed = newest().cut().number();
  for (int waits = 0; newest().cut().number() == listed; ++waits) {
    ASSERT_LT(waits, 5000);
    rig.run_for(1ms);
  }
  EXPECT_OK(rig.reserve(newest()));
}

TEST(Window, TheDeposedSiteRejoinsAPastAndOnlyTheUndonePointsAreGone) {
  Rig rig(1, with_history());
  ASSERT_OK(rig.start());
  rig.run_for(4s);
  const auto old_points = rig.inspect().points;
  ASSERT_OK(rig.reserve(old_points.at(1)));
  ASSERT_OK(rig.promote_at(old_points.at(1).cut()));
  ASSERT_OK(rig.read_back("west"));
  ASSERT_OK(rig.rejoin("east"));
  ASSERT_OK(rig.catch_up());
  ASSERT_OK(rig.switch_over("east"));
  rig.traffic().start();
  rig.run_for(4s);
  EXPECT_EQ(rig.inspect().points.at(1).unix_ms(), old_points.at(1).unix_ms());
  EXPECT_GT(rig.inspect().points.at(2).unix_ms(), old_points.back().unix_ms());
  ASSERT_OK(rig.check_every_point());
}

TEST_P(WindowSeeds, DamageIsRefusedAndNeverShown) {
  Rig rig(GetParam(), with_history());
  ASSERT_OK(rig.start());
  rig.run_for(3s);
  const auto points = rig.inspect().points;
  const bool restarts = GetParam() % 2 == 0;
  if (restarts) rig.machine("west-0").kill();
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(rig.machine("west-0").disk().flip_random_bit("history/"));
  if (restarts) rig.hosts().start("west-0");
  ASSERT_OK(rig.catch_up());
  for (const proto::Point& point : points) {
    if (const auto drill = rig.start_drill(&point)) std::ignore = rig.check(*drill);
  }
  ASSERT_OK(rig.oracle().verdict());
}

// A point needs all the content of its own layer, but perhaps nothing of a later one. It needs no
// frame of a layer that has an index.
void damage_early_layers(Rig& rig, const std::string& node) {
  fake::Disk& disk = rig.machine(node).disk();
  for (int layer = 0; layer < 4; ++layer) {
    const std::string path = layer_files(rig, node).at(layer);
    std::uint64_t content_end = 0;
    auto note = [&](const std::vector<undo::Patchwork::Part>& parts) {
      for (const auto& [extent, patch] : parts) {
        content_end = std::max(content_end, patch->at + patch->piece_bytes);
      }
      return Status{};
    };
    const undo::Layer opened = undo::Layer::open(disk, path).value();
    CHECK(opened.list(opened.length(), note));
    if (content_end != 0) disk.flip_bit(path, content_end - 1);
  }
}

TEST(Window, ADrillReadsFromThePartnerWhatItsOwnHistoryHasLost) {
  Rig rig(1, with_history());
  ASSERT_OK(rig.start());
  rig.run_for(6s);  // The partner's own history may have begun later, so it has to regain a point.
  const proto::Point oldest = rig.inspect().points.at(0);
  const auto drill = rig.start_drill(&oldest);
  ASSERT_OK(drill);
  fake::Disk& disk = rig.machine("west-0").disk();
  const std::string path = layer_files(rig, "west-0").at(0);
  for (std::uint64_t at = 0; at < disk.peek(path)->size(); at += 512) disk.flip_bit(path, at);
  EXPECT_OK(rig.check(*drill));
}

TEST(Window, APromotionIsRefusedIfEveryCopysHistoryIsDamaged) {
  Rig rig(1, with_history());
  ASSERT_OK(rig.start());
  rig.run_for(3s);
  // The first point may be of blank volumes, and need no content.
  const proto::Point early = rig.inspect().points.at(1);
  for (const char* node : {"west-0", "west-1"}) damage_early_layers(rig, node);
  const auto point = rig.reserve(early);
  ASSERT_FALSE(point);
  EXPECT_THAT(point.error().message, testing::HasSubstr("damaged"));
}

TEST(Window, APromotionTakesTheCopyWhoseHistoryIsSound) {
  Rig rig(1, with_history());
  ASSERT_OK(rig.start());
  rig.run_for(3s);
  // The first point may be older than the second copy.
  const proto::Point early = rig.inspect().points.at(1);
  damage_early_layers(rig, "west-0");
  const auto reserved = rig.reserve(early);  // Two points may be of one millisecond.
  ASSERT_OK(reserved);
  const auto epoch = rig.promote_at(reserved->cut());
  ASSERT_OK(epoch);
  EXPECT_EQ(epoch->owners().at("s0"), "west-1");
  EXPECT_OK(rig.read_back("west"));
}

TEST(Window, KeepsItsLengthAndNoMore) {
  Rig rig(1, with_history(3s));
  ASSERT_OK(rig.start());
  rig.run_for(10s);
  const auto points = rig.inspect().points;
  ASSERT_FALSE(points.empty());
  EXPECT_NEAR(static_cast<double>(points.back().unix_ms() - points.front().unix_ms()), 3000, 1000);
  EXPECT_LE(layer_files(rig, "west-0").size(), 9);
}

TEST(Window, KeepsWithinItsSize) {
  config::Config config = with_history();
  config.history.size = 1 * kMiB;
  Rig rig(1, config);
  ASSERT_OK(rig.start());
  rig.run_for(20s);
  ASSERT_OK(rig.catch_up());
  const inspect::DrillStatus status = rig.inspect();
  EXPECT_FALSE(status.points.empty());
  EXPECT_LE(status.history_bytes, 2 * config.shards.size() * config.history.size);
  EXPECT_LT(status.points.size(), 30);
}

TEST(Window, GivesWayOnAFullDiskAndBeginsAgain) {
  Rig rig(1, with_history());
  ASSERT_OK(rig.start());
  rig.run_for(3s);
  const std::uint64_t last = rig.inspect().points.back().cut().number();
  fake::Disk& disk = rig.machine("west-0").disk();
  disk.faults().capacity = disk.bytes_used();
  rig.run_for(5s);
  EXPECT_THAT(layer_files(rig, "west-0"), testing::IsEmpty());
  ASSERT_OK(rig.catch_up());
  disk.faults() = {};
  rig.traffic().start();
  rig.run_for(12s);
  EXPECT_THAT(layer_files(rig, "west-0"), testing::Not(testing::IsEmpty()));
  EXPECT_GT(rig.inspect().points.back().cut().number(), last);
  ASSERT_OK(rig.check_every_point());
}

class FailingImage final : public store::Image {
 public:
  Status read(VolumeId /*volume*/, std::uint64_t offset, std::span<char> out) override {
    if (offset >= kMiB) return std::unexpected(Error{"the disk fails", EIO});
    std::ranges::fill(out, 'x');
    return {};
  }
  Result<std::optional<Extent>> next_data(const Extent& extent) override { return extent; }
};

TEST(Recorder, LetsTheApplierGoOnOnlyOnceAHistoryWithAGapIsVoid) {
  fake::Disk disk;
  const auto log =
      std::make_shared<undo::UndoLog>(undo::UndoFolder{disk, "/history"}, undo::Spans{}, 1);
  undo::Recorder recorder(log, 1, 1 * kMiB, std::nullopt);
  const undo::Held hold = log->hold({}, {{VolumeId{1}}, undo::Hold::Kind::kPoint});
  ASSERT_OK(recorder.reach({}));
  ASSERT_NE(disk.peek("/history/whole"), nullptr);
  FailingImage image;
  const store::Record trim{.kind = store::RecordKind::kZero, .extent = {VolumeId{1}, 0, 2 * kMiB}};
  EXPECT_OK(recorder.before_apply(image, {&trim, 1}));
  EXPECT_FALSE(hold->health());
  disk.faults().keep_chance = 0;
  disk.power_cut();
  EXPECT_EQ(disk.peek("/history/whole"), nullptr);
}

TEST(Moment, TakesATimeWithItsZoneOrAnAge) {
  const Nanos noon = 1'799'150'400s;
  EXPECT_EQ(inspect::format_moment(noon + 5ms), "2027-01-05T12:00:00.005Z");
  EXPECT_EQ(inspect::parse_moment("2027-01-05T12:30:00+01:00", noon).value(), noon - 30min);
  EXPECT_EQ(inspect::parse_moment("10min ago", noon).value(), noon - 10min);
  for (const char* bad : {"", "2027-01-05T11:00:00", "2027-01-05T12:00:01Z", "-1s ago", "soon ago",
                          "infinite-future"}) {
    EXPECT_FALSE(inspect::parse_moment(bad, noon)) << bad;
  }
}

}  // namespace
}  // namespace tidemark::history
