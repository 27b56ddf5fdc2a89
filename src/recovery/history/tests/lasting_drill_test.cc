// A drill ends only where it must, and its writes only once a plan has said so.
#include <gmock/gmock.h>

#include "history/tests/rig.h"
#include "simulator/tests/scenario.h"
#include "undo/protocol.h"

namespace tidemark::history {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class LastingDrill : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(rig.start(simulator::kLight));
    rig.run_for(2s);
  }
  Status start_and_write(const proto::Point* past = nullptr) {
    const auto started = rig.start_drill(past);
    TRY(started);
    drill = *started;
    const auto log = rig.open(drill, "s0", "s0.log").value();
    return rig.wait_for<Status>([&](auto done) { log->write(0, Bytes("mail"), true, done); });
  }
  Status check_write() {
    const auto log = rig.open(drill, "s0", "s0.log");
    TRY(log);
    const auto content = rig.wait_for<Result<Bytes>>([&](auto done) { (*log)->read(0, 4, done); });
    TRY(content);
    return *content == "mail" ? Status{} : fail("the write is gone");
  }
  Status reload(const std::function<void(config::Config&)>& change, bool says_yes) {
    config::Config file = rig.config();
    change(file);
    rig.edit(file);
    admin::Desk desk = rig.desk();
    TRY(rig.hosts().reload(desk, {.may_remove = says_yes, .plan = &plan}));
    rig.run_for(2s);
    return {};
  }
  static void grow(config::Config& file) { file.shards.at("s0").volumes[1].size = kMiB; }

  Rig rig{1, with_history()};
  inspect::DrillStatus drill;
  std::optional<admin::ReloadPlan> plan;
};

TEST_F(LastingDrill, OutlastsEveryChangeOfTheHistorysSettings) {
  const proto::Point point = rig.inspect().points.at(0);
  ASSERT_OK(start_and_write(&point));
  ASSERT_OK(reload([](config::Config& file) { file.history.window *= 2; }, false));
  ASSERT_OK(check_write());
  ASSERT_OK(reload([](config::Config& file) { file.history.view_size = 1; }, false));
  ASSERT_OK(reload([](config::Config& file) { file.history.window = 0s; }, true));
  EXPECT_THAT(rig.inspect().points, IsEmpty());
  ASSERT_OK(reload([](config::Config& file) { file.history.window = 1min; }, false));
  EXPECT_OK(check_write());
  EXPECT_FALSE(rig.inspect().points.empty());
}

TEST_F(LastingDrill, GetsTheRoomThatAReloadGives) {
  ASSERT_OK(rig.catch_up());
  ASSERT_OK(reload([](config::Config& file) { file.history.view_size = 8 * kKiB; }, false));
  ASSERT_OK(start_and_write());
  ASSERT_OK(reload([](config::Config& file) { file.history.view_size = kMiB; }, false));
  const auto log = rig.open(drill, "s0", "s0.log");
  ASSERT_OK(log);
  const Bytes more(32 * kKiB, 'm');
  EXPECT_OK(rig.wait_for<Status>([&](auto done) { (*log)->write(4096, more, true, done); }));
}

TEST_F(LastingDrill, AReloadThatDiscardsItsWritesSaysSoAndNeedsYes) {
  ASSERT_OK(start_and_write());
  EXPECT_FALSE(reload(grow, false));
  EXPECT_THAT(plan.value_or(admin::ReloadPlan{}).removals,
              testing::ElementsAre(HasSubstr("end the drill of shard s0")));
  EXPECT_OK(check_write());
  ASSERT_OK(reload(grow, true));
  EXPECT_THAT(rig.inspect().problems, Contains(HasSubstr("its drill ended: a reload")));
}

TEST_F(LastingDrill, OutlastsTheEndOfANewVolumesFirstCopy) {
  ASSERT_OK(reload([](config::Config& file) { file.bandwidth_cap = 200'000; }, false));
  config::Config file = rig.config();
  file.shards.at("s0").volumes.push_back({"new", 3 * kMiB, "new"});
  rig.edit(file);
  Bytes noise(3 * kMiB, '\0');  // It must not compress, so that the cap slows its copy.
  for (char& byte : noise) byte = static_cast<char>(rig.world().random().next());
  rig.prefill("east-0", rig.hosts().parts().at("new"), noise);
  ASSERT_OK(reload([](config::Config&) {}, false));
  ASSERT_THAT(simulator::first_shard_of(rig, "east-0").incomplete_volumes(), Contains("new"));
  ASSERT_OK(start_and_write());
  rig.run_for(40s);
  ASSERT_THAT(simulator::first_shard_of(rig, "west-0").incomplete_volumes(), IsEmpty());
  EXPECT_OK(check_write());
  EXPECT_FALSE(rig.open(drill, "s0", "new"));
}

TEST_F(LastingDrill, AtAPastTimeAVolumeHasItsSizeOfThen) {
  const proto::Point point = rig.inspect().points.at(0);
  const std::uint64_t size = rig.config().shards.at("s0").volumes[1].size;
  ASSERT_OK(reload(grow, false));
  ASSERT_OK(rig.catch_up());
  EXPECT_EQ(rig.open(rig.start_drill(&point).value(), "s0", "s0.data").value()->size(), size);
  EXPECT_EQ(rig.open(rig.start_drill().value(), "s0", "s0.data").value()->size(), kMiB);
}

TEST_F(LastingDrill, ThePartThatARestartHasEndedIsAProblem) {
  ASSERT_OK(start_and_write());
  rig.hosts().start("west-0");
  rig.run_for(3s);
  EXPECT_THAT(rig.inspect().problems, Contains(HasSubstr("s0: its drill is gone")));
}

TEST_F(LastingDrill, NoOtherStartsWhileItsNodeIsSilent) {
  ASSERT_OK(start_and_write());
  rig.machine("west-0").pause();
  rig.run_for(5s);
  const auto second = rig.start_drill();
  EXPECT_THAT(second ? "" : second.error().message, HasSubstr("may have been written to"));
  rig.machine("west-0").resume();
  rig.run_for(3s);
  EXPECT_TRUE(rig.inspect().is_whole);
  EXPECT_OK(check_write());

  rig.machine("west-0").kill();
  rig.run_for(5s);
  ASSERT_OK(rig.stop_drill());
  EXPECT_OK(rig.start_drill());
}

TEST(SilentDrill, IsKnownThoughNoNodeThatAnswersRunsAPartOfIt) {
  Rig rig(1, simulator::Shape{.east_nodes = 1, .shards = 1});
  ASSERT_OK(rig.start(simulator::kLight));
  ASSERT_OK(rig.start_drill());
  rig.machine("west-0").pause();
  rig.run_for(5s);
  EXPECT_FALSE(rig.start_drill());
  ASSERT_OK(rig.stop_drill());
  EXPECT_OK(rig.start_drill());
}

TEST(SilentDrill, IsKnownToACopyThatHasRestartedOrWasAway) {
  for (const bool was_away : {false, true}) {
    Rig rig(1, simulator::Shape{.east_nodes = 1, .shards = 1});
    ASSERT_OK(rig.start(simulator::kLight));
    if (was_away) rig.machine("west-1").kill();
    rig.run_for(5s);
    ASSERT_OK(rig.start_drill());
    rig.machine("west-1").power_cut();
    rig.hosts().start("west-1");
    rig.run_for(5s);
    rig.machine("west-0").pause();
    rig.run_for(10s);
    EXPECT_FALSE(rig.start_drill()) << was_away;
    ASSERT_OK(rig.stop_drill());
    rig.run_for(1s);
    rig.hosts().start("west-1");
    rig.run_for(10s);
    EXPECT_OK(rig.start_drill());
  }
}

// etcd-knows-a-silent-nodes-drill
TEST(SilentDrill, IsKnownOrFearedByACopyThatNeverMetIt) {
  enum { kKeeps, kEmptied, kDown };
  for (const int fate : {kKeeps, kEmptied, kDown}) {
    Rig rig(1, simulator::Shape{.east_nodes = 1, .shards = 1});
    ASSERT_OK(rig.start(simulator::kLight));
    rig.machine("west-1").kill();
    rig.run_for(5s);
    ASSERT_OK(rig.start_drill());
    rig.machine("west-0").pause();
    if (fate == kEmptied) rig.world().etcd("west").wipe();
    rig.hosts().start("west-1");
    rig.run_for(20s);
    rig.world().etcd("west").faults().down = fate == kDown;
    const auto second = rig.start_drill();
    ASSERT_FALSE(second) << fate;
    EXPECT_THAT(second.error().message,
                testing::HasSubstr(fate == kKeeps ? "drill stop --yes" : "add --yes"));
    if (fate != kKeeps) continue;
    ASSERT_OK(rig.stop_drill());
    EXPECT_OK(rig.start_drill());
  }
}

// The applier needs several jobs for what the journal takes in one, so it lags.
void outrun_the_disk(Rig& rig) {
  rig.machine("west-0").timing().disk = 3s;
  rig.traffic().start({.bulk_bytes_per_second = kMiB});
  rig.run_for(40s);
  rig.traffic().stop();
  rig.machine("west-0").timing().disk = {};
}

TEST(SlowDisk, EndsADrillOnlyIfOldContentIsSavedForItAlone) {
  for (const Nanos window : {0min, 4min}) {
    config::Config config = simulator::config_of(simulator::kOnePair);
    config.history = with_history(window).history;
    Rig rig(1, config);
    ASSERT_OK(rig.start(simulator::kLight));
    rig.run_for(2s);
    const std::vector<proto::Point> points = rig.inspect().points;
    const inspect::DrillStatus drill =
        rig.start_drill(points.empty() ? nullptr : &points.back()).value();
    outrun_the_disk(rig);
    if (window == 0min) {
      EXPECT_THAT(rig.inspect().problems, Contains(HasSubstr("too slow")));
    } else {
      EXPECT_OK(rig.check(drill));
    }
  }
}

}  // namespace
}  // namespace tidemark::history
