// A named snapshot shows exactly its cut until its time or an order ends it.
#include <gmock/gmock.h>

#include "history/tests/rig.h"
#include "simulator/tests/scenario.h"
#include "undo/protocol.h"

namespace tidemark::history {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

template <typename T>
std::string refusal_of(const Result<T>& result) {
  return result ? "" : result.error().message;
}

std::vector<std::string> log_files(Rig& rig, const std::string& node) {
  std::vector<std::string> files = rig.machine(node).disk().files();
  std::erase_if(files, [](const std::string& path) { return !path.contains("/history/"); });
  return files;
}

class SnapshotSeeds : public testing::TestWithParam<std::uint64_t> {
 protected:
  static config::Config some_config() { return with_history(GetParam() % 2 == 0 ? 2s : 0s); }
};
INSTANTIATE_TEST_SUITE_P(Seeded, SnapshotSeeds, testing::Range<std::uint64_t>(1, 7));

TEST_P(SnapshotSeeds, ManyOutlastCrashesAndEachOthersEnd) {
  Rig rig(GetParam(), some_config());
  ASSERT_OK(rig.start());
  fake::Random& random = rig.world().random();
  std::set<std::string> names;
  for (int round = 0; round < 8; ++round) {
    rig.run_up_to(700ms);
    inspect::SnapshotOrder order{.name = std::to_string(round)};
    if (random.chance(0.3)) order.databases = {"s1"};
    const std::uint64_t committed = rig.oracle().committed_cut();
    const auto made = rig.create(order);
    ASSERT_OK(made);
    EXPECT_GE(made->about.point().cut().number(), committed);
    names.insert(order.name);
    if (random.chance(0.3)) {
      ASSERT_OK(rig.remove(names.extract(random.pick(names)).value()));
    }
    if (round % 2 == 0) continue;
    rig.crash(random.chance(0.5) ? "west-0" : "west-1");
    ASSERT_OK(rig.catch_up());
    rig.traffic().start();
    for (const std::string& name : names) ASSERT_OK(rig.check_snapshot(name));
  }
  EXPECT_THAT(rig.fresh_status("west").problems, Not(Contains(HasSubstr("snapshot"))));
  EXPECT_EQ(rig.snapshots().snapshots.size(), names.size());
}

TEST_P(SnapshotSeeds, OneThatIsMadeWhileDataIsStagedOutlastsAPowerCut) {
  config::Config config = staging_config();
  config.history = some_config().history;
  Rig rig(GetParam(), config);
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.begin_staging());
  ASSERT_OK(rig.create({"staged"}));
  for (const char* node : {"west-0", "west-1"}) rig.machine(node).power_cut();
  rig.hosts().start_the_dead();
  ASSERT_OK(rig.catch_up(60s));
  EXPECT_OK(rig.check_snapshot("staged"));
  EXPECT_THAT(rig.fresh_status("west").problems, Not(Contains(HasSubstr("snapshot"))));
}

TEST_P(SnapshotSeeds, OutlastsReadsAndWritesThatFailNowAndThen) {
  Rig rig(GetParam(), some_config());
  ASSERT_OK(rig.start());
  rig.run_for(1s);
  ASSERT_OK(rig.create({"kept"}));
  fake::Disk& disk = rig.machine("west-0").disk();
  for (int round = 0; round < 10; ++round) {
    disk.faults().read_error_chance = disk.faults().write_error_chance = 0.01;
    disk.faults().sync_error_chance = 0.02;
    rig.run_for(400ms);
    rig.machine("west-0").power_cut();
    rig.hosts().start("west-0");
  }
  disk.faults() = {};
  rig.hosts().start("west-0");
  ASSERT_OK(rig.catch_up());
  EXPECT_OK(rig.check_snapshot("kept"));
  EXPECT_THAT(rig.snapshots().find("kept").value().shards_on_one_copy, IsEmpty());
  EXPECT_THAT(rig.fresh_status("west").problems, Not(Contains(HasSubstr("snapshot"))));
}

TEST_P(SnapshotSeeds, OutlastsASwitchoverTheWayBackAndAPromotion) {
  Rig rig(GetParam(), with_history());
  ASSERT_OK(rig.start());
  rig.run_for(2s);
  const proto::Point point = rig.inspect().points.at(1);
  ASSERT_OK(rig.create({"before"}));
  ASSERT_OK(rig.switch_over("west"));
  rig.traffic().start();
  rig.run_for(1s);
  ASSERT_OK(rig.check_snapshot("before"));
  EXPECT_THAT(refusal_of(rig.create({"now"})), HasSubstr("is not a standby"));
  ASSERT_OK(rig.create({.name = "past", .at = point.unix_ms() * 1ms}));
  rig.crash("west-0");
  ASSERT_OK(rig.catch_up());
  ASSERT_OK(rig.check_every_point());
  ASSERT_OK(rig.switch_over("east"));
  rig.traffic().start();
  rig.run_for(2s);
  ASSERT_OK(rig.check_every_point());
  ASSERT_OK(rig.promote("west"));
  for (const char* name : {"before", "past"}) EXPECT_OK(rig.check_snapshot(name));
}

// end-what-a-promotion-undoes, hold-again-only-what-is-whole
TEST_P(SnapshotSeeds, APromotionInThePastEndsOnlyWhatCameLater) {
  Rig rig(GetParam(), with_history());
  ASSERT_OK(rig.start());
  rig.run_for(1s);
  ASSERT_OK(rig.create({"earlier"}));
  rig.run_for(2s);
  const proto::Point point = rig.inspect().points.end()[-2];
  const SnapshotStatus later = rig.create({"later"}).value();
  if (GetParam() % 2 == 0) {
    ASSERT_OK(rig.switch_over("west"));
    ASSERT_OK(rig.catch_up());
    ASSERT_OK(rig.switch_over("east"));
    rig.traffic().start();
  }
  rig.run_for(2s);
  ASSERT_OK(rig.reserve(point));
  ASSERT_OK(rig.promote_at(point.cut()));
  ASSERT_OK(rig.read_back("west"));
  rig.machine("west-0").power_cut();
  rig.hosts().start("west-0");
  rig.run_for(3s);
  EXPECT_OK(rig.check_snapshot("earlier"));
  EXPECT_THAT(refusal_of(rig.read(later, "west-0", "s0.log")), HasSubstr("is gone"));
  std::vector<proto::Point> earlier = rig.inspect().points;
  std::erase_if(earlier, [&](auto& one) { return one.epoch() == rig.oracle().epoch().number(); });
  EXPECT_EQ(earlier.back().cut().number(), point.cut().number());
  EXPECT_OK(rig.check_every_point());
}

TEST_P(SnapshotSeeds, DamageIsReadFromThePartnerOrRefused) {
  Rig rig(GetParam());
  ASSERT_OK(rig.start());
  for (const char* name : {"a", "b", "c"}) {
    rig.run_for(1s);
    ASSERT_OK(rig.create({name}));
  }
  ASSERT_OK(rig.catch_up());
  for (int i = 0; i < 100; ++i)
    ASSERT_TRUE(rig.machine("west-0").disk().flip_random_bit("history/"));
  EXPECT_OK(rig.check_snapshot("a"));
  rig.machine("west-1").kill();
  EXPECT_FALSE(rig.check_snapshot("a"));
  rig.hosts().start("west-0");
  rig.run_for(3s);
  for (const char* name : {"a", "b", "c"}) std::ignore = rig.check_snapshot(name);
  EXPECT_OK(rig.oracle().verdict());
}

class Snapshots : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(rig.start());
    rig.run_for(1s);
  }
  status::Problems problems() { return rig.fresh_status("west").problems; }

  Rig rig;
};

TEST_F(Snapshots, IsMadeAtOnceIsReadOnlyAndLeavesNothingBehind) {
  const Nanos began = rig.world().now();
  const SnapshotStatus made = rig.create({"mail", {"s0"}}).value();
  EXPECT_LT(rig.world().now() - began, 1s);
  EXPECT_EQ(rig.create({"mail"}).error().code, EEXIST);
  EXPECT_THAT(refusal_of(rig.create({"a/b"})), HasSubstr("name"));
  EXPECT_THAT(refusal_of(rig.create({"other", {"s9"}})), HasSubstr("no database"));
  EXPECT_THAT(refusal_of(made.check_readable(rig.config(), {"s1"})), HasSubstr("lacks database"));
  const auto log =
      rig.hosts().node("west-0")->open(undo::snapshot_export_name(made.about, "s0.log")).value();
  EXPECT_FALSE(rig.wait_for<Status>([&](auto done) { log->zero(0, 512, false, done); }));
  rig.run_for(1s);
  ASSERT_OK(rig.remove("mail"));
  ASSERT_OK(rig.create({"mail"}));
  const auto read = rig.wait_for<Result<Bytes>>([&](auto done) { log->read(0, 512, done); });
  EXPECT_THAT(refusal_of(read), HasSubstr("it was deleted"));
  EXPECT_THAT(refusal_of(rig.read(made, "west-0", "s0.log")), HasSubstr("it was deleted"));
  ASSERT_OK(rig.remove("mail"));
  EXPECT_EQ(rig.remove("mail").error().code, ENOENT);
  rig.run_for(1s);
  EXPECT_THAT(log_files(rig, "west-0"), IsEmpty());
}

TEST_F(Snapshots, OutlastsTheLossOfOneCopy) {
  ASSERT_OK(rig.create({"kept"}));
  rig.hosts().wipe("west-0");
  rig.run_for(3s);
  ASSERT_OK(rig.check_snapshot("kept"));
  ASSERT_OK(rig.create({"alone"}));
  rig.hosts().start("west-0");
  ASSERT_OK(rig.catch_up());
  for (const char* name : {"kept", "alone"}) EXPECT_OK(rig.check_snapshot(name));
  EXPECT_THAT(rig.snapshots().find("kept").value().shards_on_one_copy, Contains("s0"));
}

TEST_F(Snapshots, ACopyThatWasAwayBringsNoDeletedOneBack) {
  ASSERT_OK(rig.create({"nightly"}));
  rig.machine("west-0").kill();
  ASSERT_OK(rig.remove("nightly"));
  rig.hosts().start("west-0");
  ASSERT_OK(rig.catch_up());
  EXPECT_THAT(refusal_of(rig.snapshots().find("nightly")), HasSubstr("it was deleted"));
  EXPECT_FALSE(rig.remove("nightly"));
  rig.run_for(1s);
  EXPECT_THAT(log_files(rig, "west-0"), IsEmpty());
}

TEST_F(Snapshots, AReloadNamesThoseThatItWouldEnd) {
  auto removals_of = [&](config::Config file) {
    rig.hosts().edit(std::move(file));
    admin::Desk desk = rig.desk();
    std::optional<admin::ReloadPlan> plan;
    EXPECT_OK(rig.hosts().reload(desk, {.is_dry_run = true, .plan = &plan}));
    return plan.value_or(admin::ReloadPlan{}).removals;
  };
  ASSERT_OK(rig.create({"farewell", {"s1", "s2"}}));
  ASSERT_OK(rig.create({"other", {"s0"}}));
  ASSERT_OK(rig.catch_up());
  for (const char* part : {"s1", "s2"}) rig.traffic().client("east", part).stay_away();
  rig.run_for(1s);
  config::Config one_copy = rig.config();
  one_copy.standby_copies = 1;
  config::Config less = rig.config();
  less.shards.at("s1").volumes.pop_back();
  less.shards.erase("s2");
  const auto removals = removals_of(less);
  EXPECT_THAT(removals, Contains(HasSubstr("farewell of site west has of s1.data, shard s2")));
  EXPECT_THAT(removals, Not(Contains(HasSubstr("snapshot other"))));

  EXPECT_THAT(removals_of(one_copy), Not(Contains(HasSubstr("snapshot"))));
  ASSERT_OK(rig.machine("west-0").disk().remove(simulator::folder_of("s0") + "/snapshots"));
  rig.machine("west-0").disk().faults().capacity =
      rig.machine("west-0").disk().bytes_used() + 3 * kMiB;
  rig.hosts().start("west-0");
  rig.run_for(5s);
  EXPECT_THAT(removals_of(one_copy), Contains(HasSubstr("snapshot other of site west has of s0")));
}

TEST_F(Snapshots, EndsByItsTimeButNotByAClockThatJumps) {
  ASSERT_OK(rig.create({.name = "brief", .keep = 5s}));
  ASSERT_OK(rig.create({.name = "month", .keep = 720h}));
  rig.run_for(4s);
  ASSERT_OK(rig.check_snapshot("brief"));
  rig.run_for(2s);
  EXPECT_THAT(refusal_of(rig.check_snapshot("brief")), HasSubstr("--keep has passed"));
  for (const Nanos step : {1000h, -1000h}) {
    for (const char* node : {"west-0", "west-1"}) rig.machine(node).clock().step_wall(step);
    rig.run_for(2s);
  }
  EXPECT_OK(rig.check_snapshot("month"));
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(Snapshots, AnExpendableOneGivesWayOnlyOnAFullDiskAndAfterAWarning) {
  ASSERT_OK(rig.create({.name = "kept", .is_expendable = true}));
  rig.run_for(2s);
  ASSERT_OK(rig.catch_up());
  fake::Disk& disk = rig.machine("west-0").disk();
  disk.faults().capacity = disk.bytes_used() + 3 * kMiB;
  rig.run_for(2s);
  EXPECT_THAT(problems(), Contains(HasSubstr("snapshot kept will end first")));
  EXPECT_THAT(rig.snapshots().find("kept").value().shards_on_one_copy, IsEmpty());
  disk.faults().capacity = disk.bytes_used();
  rig.traffic().start();
  rig.run_for(3s);
  ASSERT_OK(rig.catch_up());
  EXPECT_THAT(problems(), Contains(HasSubstr("snapshot kept is gone: the disk is nearly full")));
  EXPECT_OK(rig.check_snapshot("kept"));
  ASSERT_OK(rig.remove("kept"));
  EXPECT_THAT(problems(), Not(Contains(HasSubstr("snapshot"))));
}

TEST_F(Snapshots, OutlastsADiskThatAnotherProgramFillsForAWhile) {
  ASSERT_OK(rig.create({.name = "kept", .is_expendable = true}));
  rig.run_for(300ms);
  ASSERT_OK(rig.catch_up());
  rig.run_for(3s);
  fake::Disk& disk = rig.machine("west-0").disk();
  disk.faults().capacity = disk.bytes_used();
  rig.traffic().burst(rig.traffic().client("east", "s0"), 64 * kKiB);
  rig.run_for(5s);
  EXPECT_OK(rig.check_snapshot("kept"));
  EXPECT_THAT(rig.snapshots().find("kept").value().shards_on_one_copy, IsEmpty());
}

TEST_F(Snapshots, OutlastsSomeSecondsOfFullDisksUnderLoad) {
  ASSERT_OK(rig.create({.name = "kept", .is_expendable = true}));
  rig.run_for(1s);
  for (const bool is_full : {true, false}) {
    for (const char* node : {"west-0", "west-1"}) {
      fake::Disk& disk = rig.machine(node).disk();
      disk.faults() = {};
      if (is_full) disk.faults().capacity = disk.bytes_used();
    }
    rig.run_for(is_full ? 7s : 0s);
  }
  ASSERT_OK(rig.catch_up());
  EXPECT_OK(rig.check_snapshot("kept"));
}

// a-trusted-file-has-no-past
TEST_F(Snapshots, EndsOnACopyWhoseFileIsTakenAsItIs) {
  ASSERT_OK(rig.catch_up());
  const SnapshotStatus made = rig.create({"kept"}).value();
  rig.run_for(3s);
  rig.machine("west-0").kill();
  fake::Disk& disk = rig.machine("west-0").disk();
  disk.flip_bit(simulator::folder_of("s0") + "/volumes/s0.log", 0);
  ASSERT_OK(disk.open(simulator::folder_of("s0") + "/trust-volume-s0.log", env::OpenMode::kCreate));
  for (const std::string& node : rig.config().nodes_of("east")) rig.machine(node).kill();
  rig.run_for(3s);
  rig.hosts().start("west-0");
  rig.run_for(1s);
  EXPECT_THAT(refusal_of(rig.read(made, "west-0", "s0.log")), HasSubstr("as it was found"));
  EXPECT_OK(rig.read(made, "west-1", "s0.log"));
}

// snapshot-at-one-cut
TEST_F(Snapshots, ACreationThatIsInterruptedOrStallsCanBeRepeated) {
  fake::Machine& laptop = rig.world().add_operator("laptop", "west");
  for (Nanos delay = 200us; delay < 300ms; delay += delay / 3) {
    {
      inspect::SiteSnapshots site(rig.env(), rig.config(), "west");
      site.create({"again"}, [](const auto&) {});
      rig.run_for(delay);
    }
    rig.run_for(100ms);
    const auto made = rig.create({"again"});
    ASSERT_TRUE(made || made.error().code == EEXIST) << made.error().message;
    rig.world().after(delay, [&] { laptop.pause(); });
    rig.world().after(delay + 2s, [&] { laptop.resume(); });
    inspect::SiteSnapshots site(laptop.env(), rig.config(), "west");
    ASSERT_OK(
        rig.wait_for<Result<SnapshotStatus>>([&](auto done) { site.create({"slow"}, done); }));
    for (const char* name : {"again", "slow"}) {
      ASSERT_OK(rig.check_snapshot(name));
      ASSERT_OK(rig.remove(name));
    }
    rig.run_for(delay);
    ASSERT_OK(rig.await("the command to go on", [&] { return !laptop.is_paused(); }));
  }
}

TEST_F(Snapshots, ADrillIsAWritableCloneThatOutlastsIt) {
  const SnapshotStatus made = rig.create({"original"}).value();
  rig.run_for(1s);
  inspect::SiteDrill site(rig.env(), rig.config(), "west");
  const auto drill =
      rig.wait_for<Result<inspect::DrillStatus>>([&](auto done) { site.start_from(made, done); });
  ASSERT_OK(drill);
  EXPECT_EQ(drill->point.cut().number(), made.about.point().cut().number());
  ASSERT_OK(rig.check(*drill));
  Images expected = rig.read(*drill).value();
  const auto log = rig.open(*drill, "s0", "s0.log").value();
  ASSERT_OK(rig.wait_for<Status>([&](auto done) { log->write(0, Bytes("mail"), true, done); }));
  expected["s0"].replace(0, 4, "mail");
  ASSERT_OK(rig.check_snapshot("original"));
  ASSERT_OK(rig.remove("original"));
  rig.run_for(1s);
  EXPECT_TRUE(rig.read(*drill) == expected);
}

TEST_F(Snapshots, ADrillShowsWhatIsLeftOfIt) {
  ASSERT_OK(rig.create({"monthly"}));
  for (const char* node : {"west-0", "west-1"}) {
    rig.machine(node).kill();
    ASSERT_OK(rig.machine(node).disk().remove(simulator::folder_of("s1") + "/history"));
  }
  rig.hosts().start_the_dead();
  ASSERT_OK(rig.catch_up());
  const SnapshotStatus left = rig.snapshots().find("monthly").value();
  inspect::SiteDrill site(rig.env(), rig.config(), "west");
  const auto drill =
      rig.wait_for<Result<inspect::DrillStatus>>([&](auto done) { site.start_from(left, done); });
  ASSERT_OK(drill);
  EXPECT_FALSE(drill->node_of.contains("s1"));
  const auto log = rig.open(*drill, "s0", "s0.log").value();
  EXPECT_TRUE(
      rig.wait_for<Result<Bytes>>([&](auto done) { log->read(0, log->size(), done); }).value() ==
      rig.read(left, "west-0", "s0.log").value());
}

TEST(SnapshotInAFlood, CostsOtherDatabasesNoPoint) {
  config::Config config = simulator::config_of(
      {.west_nodes = 1, .shards = 2, .data_bytes = 6 * kMiB, .standby_copies = 1});
  config.shards.at("s0").volumes[0].database = "quiet";
  config.history = with_history().history;
  config.history.interval = 2s;
  Rig rig(1, config);
  ASSERT_OK(rig.start(simulator::kLight));
  auto flood = [&] {
    for (const auto& [name, part] : rig.hosts().parts()) {
      if (part.volumes[0].database != "s0") continue;
      rig.traffic().burst(rig.traffic().client("east", name), 512 * kKiB);
    }
    rig.run_for(300ms);
  };
  for (int round = 0; round < 24; ++round) flood();
  ASSERT_OK(rig.catch_up());
  rig.run_for(3s);  // What is staged would later count as free.
  fake::Disk& disk = rig.machine("west-0").disk();
  disk.faults().capacity = disk.bytes_used() - rig.inspect().history_bytes + 15 * kMiB / 2;
  rig.run_for(15s);
  ASSERT_OK(rig.create({.name = "all", .is_expendable = true}));
  const Nanos before = rig.inspect().points.back().unix_ms() * 1ms;
  for (int round = 0; round < 24; ++round) flood();
  ASSERT_OK(rig.catch_up());
  ASSERT_THAT(rig.fresh_status("west").problems, Contains(HasSubstr("has lost history")));
  disk.faults() = {};
  ASSERT_OK(rig.create({"spared", {"quiet", "s1"}, before}));
  EXPECT_OK(rig.check_snapshot("spared"));
}

TEST(SnapshotOfThePast, OutlastsItsPoint) {
  Rig rig(1, with_history(2s));
  ASSERT_OK(rig.start());
  rig.run_for(3s);
  const proto::Point point = rig.inspect().points.end()[-2];
  const auto made = rig.create({.name = "past", .at = point.unix_ms() * 1ms});
  ASSERT_OK(made);
  EXPECT_EQ(made->about.point().cut().number(), point.cut().number());
  rig.run_for(6s);
  ASSERT_GT(rig.inspect().points.at(0).cut().number(), point.cut().number());
  EXPECT_OK(rig.check_snapshot("past"));
}

TEST(SnapshotOfThePast, AFloodCostsAnotherDatabaseOfTheSameShardNoPoint) {
  config::Config config = simulator::config_of({.shards = 1, .data_bytes = 1 * kMiB});
  config.shards.at("s0").volumes[0].database = "quiet";
  config.history = with_history().history;
  config.history.size = 4 * kMiB;
  Rig rig(1, config);
  ASSERT_OK(rig.start(simulator::kLight));
  rig.run_for(2s);
  const Nanos before = rig.inspect().points.at(1).unix_ms() * 1ms;
  for (int round = 0; round < 20; ++round) {
    for (const auto& [name, part] : rig.hosts().parts()) {
      if (part.volumes[0].database == "s0")
        rig.traffic().burst(rig.traffic().client("east", name), 512 * kKiB);
    }
    rig.run_for(500ms);
  }
  for (const bool restarts : {false, true}) {
    if (restarts) rig.hosts().start("west-0");
    ASSERT_OK(rig.catch_up());
    EXPECT_THAT(rig.fresh_status("west").problems, Contains(HasSubstr("points of s0 have ended")));
    EXPECT_LE(rig.inspect().history_bytes, 2 * config.history.size);
    EXPECT_FALSE(rig.create({"flooded", {"s0"}, before}));
    EXPECT_FALSE(rig.create({.name = "all", .at = before}));
    const auto made = rig.create({"spared", {"quiet"}, before});
    ASSERT_OK(made);
    EXPECT_THAT(made->shards_on_one_copy, IsEmpty());
    ASSERT_OK(rig.check_snapshot("spared"));
    ASSERT_OK(rig.remove("spared"));
  }
}

TEST(SnapshotOfTwoImages, TakesOnlyWhatTheNewestCoversAndEndsIfThatIsUndone) {
  Rig rig(1, simulator::Shape{.mirrors = config::Mirrors::kOff});
  ASSERT_OK(rig.start(simulator::kLight));
  rig.run_for(1s);
  ASSERT_OK(rig.create({"whole"}));
  rig.machine("east-2").kill();
  rig.run_for(20s);
  EXPECT_THAT(refusal_of(rig.create({"all"})), HasSubstr("s2 on west-1 is left behind"));
  ASSERT_OK(rig.create({"newest", {"s0"}}));
  ASSERT_OK(rig.check_snapshot("newest"));
  rig.oracle().expect_handover(true);
  std::optional<admin::Promotion> promotion;
  ASSERT_OK(rig.wait_for<Result<wire::Epoch>>([&](auto done) {
    promotion.emplace(rig.env(), rig.config(),
                      admin::PromotionOptions{.site = "west", .image = admin::Image::kWhole},
                      admin::Promotion::Events{[](const auto&) { return true; }, done});
  }));
  ASSERT_OK(rig.read_back("west"));
  EXPECT_OK(rig.check_snapshot("whole"));
  EXPECT_THAT(refusal_of(rig.check_snapshot("newest")), HasSubstr("a promotion went back past it"));
}

}  // namespace
}  // namespace tidemark::history
