// Neither its name's next use, a wrong clock nor a full disk ends a named snapshot before its time.
#include <gmock/gmock.h>

#include "history/tests/rig.h"
#include "simulator/tests/scenario.h"

namespace tidemark::history {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr std::array kStandby{"west-0", "west-1"};

class LastingSnapshot : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(rig.start(simulator::kLight));
    rig.run_for(1s);
  }
  void expect_name_taken(const SnapshotStatus& made) {
    const auto again = rig.create({made.about.name()});
    EXPECT_EQ(again ? 0 : again.error().code, EEXIST);
    EXPECT_EQ(rig.snapshots().find(made.about.name()).value().about.id(), made.about.id());
    EXPECT_OK(rig.read(made, "west-0", "s0.log"));
  }
  void lose_the_lists_of(const std::string& shard) {
    for (const char* node : kStandby) {
      rig.machine(node).kill();
      ASSERT_OK(rig.machine(node).disk().remove(simulator::folder_of(shard) + "/snapshots"));
    }
    rig.hosts().start_the_dead();
    ASSERT_OK(rig.catch_up());
  }
  void step_walls(Nanos step) {
    for (const char* node : kStandby) rig.machine(node).clock().step_wall(step);
  }

  Rig rig;
};

TEST_F(LastingSnapshot, ALockOutlastsAWrongClockARestartAndTheLossOfEachCopy) {
  ASSERT_OK(rig.create({.name = "held", .lock = 1h}));
  step_walls(48h);
  for (const char* node : kStandby) {
    rig.machine(node).kill();
    ASSERT_OK(rig.machine(node).disk().remove(simulator::folder_of("s0") + "/snapshots"));
    rig.hosts().start_the_dead();
    ASSERT_OK(rig.catch_up());
    rig.run_for(10s);
    EXPECT_THAT(rig.remove("held").error().message, HasSubstr("is locked"));
  }
  EXPECT_OK(rig.check_snapshot("held"));
}

TEST_F(LastingSnapshot, ALockEndsWhenItsTimeHasPassed) {
  EXPECT_FALSE(rig.create({.name = "too-long", .lock = 91 * 24h}));
  ASSERT_OK(rig.create({.name = "held", .lock = 5s}));
  EXPECT_FALSE(rig.remove("held", true));
  rig.run_for(6s);
  EXPECT_OK(rig.remove("held"));
}

TEST_F(LastingSnapshot, IsNotReplacedAfterAShardsRemoval) {
  const SnapshotStatus made = rig.create({"before"}).value();
  rig.traffic().client("east", "s2").stay_away();
  rig.run_for(1s);
  config::Config less = rig.config();
  less.shards.erase("s2");
  rig.hosts().edit(less);
  admin::Desk desk = rig.desk();
  ASSERT_OK(rig.hosts().reload(desk, {.may_remove = true}));
  expect_name_taken(made);
}

TEST_F(LastingSnapshot, IsNotReplacedAfterBothCopiesOfAShardHaveLostIt) {
  const SnapshotStatus made = rig.create({"before"}).value();
  lose_the_lists_of("s1");
  expect_name_taken(made);
}

TEST_F(LastingSnapshot, ARepeatedCreationConfirmsOneThatIsWhole) {
  std::optional<SnapshotStatus> whole;
  // Seeks the moment at which the snapshot is whole, and the command has yet to confirm it.
  Nanos delay = 1ms;
  for (int tries = 0; !whole; ++tries) {
    ASSERT_LT(tries, 2000);
    ASSERT_LT(delay, 2s);
    std::ignore = rig.remove("again");
    {
      inspect::SiteSnapshots site(rig.env(), rig.config(), "west");
      site.create({"again"}, [](const auto&) {});
      rig.run_for(delay);
    }
    rig.run_for(100ms);
    const auto left = rig.snapshots().find("again");
    if (left && left->about.is_unconfirmed() && left->lacking_shards.empty()) whole = *left;
    const bool was_too_late = left && !left->about.is_unconfirmed();
    delay += was_too_late ? -delay / 32 : delay / 32;
  }
  expect_name_taken(*whole);
  lose_the_lists_of("s1");
  expect_name_taken(*whole);
}

TEST_F(LastingSnapshot, OutlastsClocksThatStayAheadAndEndsInItsTime) {
  ASSERT_OK(rig.create({.name = "kept", .keep = 60s}));
  ASSERT_OK(rig.catch_up());
  step_walls(1000h);
  for (int round = 0; round < 4; ++round) {
    rig.run_for(12s);
    ASSERT_OK(rig.check_snapshot("kept"));
    for (const char* node : kStandby) rig.machine(node).power_cut();
    rig.hosts().start_the_dead();
  }
  rig.run_for(30s);
  EXPECT_THAT(rig.snapshots().ended["kept"], HasSubstr("--keep has passed"));
}

TEST_F(LastingSnapshot, OutlastsTheCorrectionOfClocksThatWereBehind) {
  step_walls(-1000h);
  ASSERT_OK(rig.create({.name = "kept", .keep = 60s}));
  step_walls(1000h);
  rig.run_for(10s);
  EXPECT_OK(rig.check_snapshot("kept"));
}

TEST_F(LastingSnapshot, ACopyThatWasAwayLearnsItsAge) {
  ASSERT_OK(rig.create({.name = "kept", .keep = 20s}));
  ASSERT_OK(rig.catch_up());
  rig.machine("west-0").kill();
  rig.run_for(25s);
  rig.hosts().start("west-0");
  rig.run_for(6s);
  EXPECT_THAT(rig.snapshots().ended["kept"], HasSubstr("--keep has passed"));
}

// Both disks have room for half of what the snapshot comes to need.
class SnapshotOnAFullDisk : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_OK(rig.start(simulator::kLight));
    flood(40);
    ASSERT_OK(rig.catch_up());
    rig.run_for(3s);
    ASSERT_OK(rig.create({"kept"}));
    for (const char* node : kStandby) {
      fake::Disk& disk = rig.machine(node).disk();
      disk.faults().capacity = disk.bytes_used() + 7 * kMiB;
    }
    rig.traffic().start();
    flood(40);
    rig.run_for(15s);
  }
  void flood(int rounds, const std::string& site = "east") {
    for (int round = 0; round < rounds; ++round) {
      for (const char* part : {"s0", "s1"}) {
        rig.traffic().burst(rig.traffic().client(site, part), 256 * kKiB);
      }
      rig.run_for(300ms);
    }
  }
  void expect_kept() {
    EXPECT_OK(rig.check_snapshot("kept"));
    EXPECT_THAT(rig.snapshots().find("kept").value().shards_on_one_copy, IsEmpty());
  }
  void add_the_space_that_is_wanted() {
    for (const char* node : kStandby) {
      const auto status = rig.hosts().node(node)->status({});
      for (const auto& shard : status.shards()) {
        rig.machine(node).disk().faults().capacity += shard.space_wanted_bytes();
      }
    }
  }
  // The standby must stage such a backlog whole, which these disks have no room for.
  bool has_a_folded_backlog() {
    return std::ranges::any_of(rig.config().nodes_of("east"), [&](const std::string& node) {
      return std::ranges::any_of(rig.hosts().node(node)->status({}).shards(), [](const auto& one) {
        return one.backlog_bytes() != 0 && one.spooled_bytes() == 0;
      });
    });
  }
  status::Problems problems() { return rig.fresh_status("west").problems; }

  Rig rig{GetParam(), simulator::Shape{.shards = 2, .data_bytes = 6 * kMiB}};
};
INSTANTIATE_TEST_SUITE_P(Seeded, SnapshotOnAFullDisk, testing::Range<std::uint64_t>(1, 3));

TEST_P(SnapshotOnAFullDisk, ReplicationWaitsUntilItIsDeleted) {
  rig.hosts().start("west-0");
  rig.run_for(15s);
  EXPECT_THAT(problems(), Contains(HasSubstr("replication waits for disk space")));
  EXPECT_THAT(problems(), Contains(HasSubstr("delete snapshot kept")));
  expect_kept();
  ASSERT_OK(rig.remove("kept"));
  if (has_a_folded_backlog()) {
    rig.traffic().stop();
    rig.run_for(15s);
    EXPECT_THAT(problems(), Not(Contains(HasSubstr("snapshot"))));
    add_the_space_that_is_wanted();
  }
  EXPECT_OK(rig.catch_up(60s));
  EXPECT_THAT(problems(), Not(Contains(HasSubstr("snapshot"))));
}

// A copy that is fed by the other hears of the backlog only once that has taken it.
TEST_P(SnapshotOnAFullDisk, ReplicationGoesOnWithTheSpaceThatTheStatusAsksFor) {
  rig.traffic().stop();
  for (int round = 0; round < 2; ++round) {
    rig.run_for(15s);
    expect_kept();
    add_the_space_that_is_wanted();
  }
  EXPECT_OK(rig.catch_up(60s));
  expect_kept();
}

TEST_P(SnapshotOnAFullDisk, ASwitchoverWaitsBeforeItStopsAnyWrite) {
  rig.console("west").begin_switchover();
  rig.run_for(5s);
  EXPECT_TRUE(rig.console("west").is_busy());
  EXPECT_TRUE(rig.fresh_status("east").is_serving);
  expect_kept();
}

// The same disks, once their site has been promoted and its clients have flooded them.
class SnapshotBesideClients : public SnapshotOnAFullDisk {
 protected:
  void promote_and_flood() {
    rig.traffic().stop();
    ASSERT_OK(rig.promote("west"));
    rig.run_for(5s);
    expect_kept();
    flood(60, "west");
    rig.run_for(5s);
    expect_kept();
    ASSERT_FALSE(rig.traffic().is_idle());
    EXPECT_THAT(problems(), Contains(HasSubstr("writes wait for disk space, as snapshots do not "
                                               "give way: add space, or delete snapshot kept")));
  }
};
INSTANTIATE_TEST_SUITE_P(Seeded, SnapshotBesideClients, testing::Range<std::uint64_t>(1, 3));

TEST_P(SnapshotBesideClients, WritesWaitUntilItIsDeleted) {
  ASSERT_NO_FATAL_FAILURE(promote_and_flood());
  ASSERT_OK(rig.remove("kept"));
  EXPECT_OK(rig.await("the writes", [this] { return rig.traffic().is_idle(); }));
  EXPECT_OK(rig.read_back("west"));
}

TEST_P(SnapshotBesideClients, WritesGoOnWithTheSpaceThatTheStatusAsksFor) {
  ASSERT_NO_FATAL_FAILURE(promote_and_flood());
  const std::uint64_t answers = rig.traffic().answers();
  add_the_space_that_is_wanted();
  rig.run_for(5s);
  EXPECT_GT(rig.traffic().answers(), answers);
  for (const char* node : kStandby) rig.machine(node).disk().faults() = {};
  EXPECT_OK(rig.await("the writes", [this] { return rig.traffic().is_idle(); }));
  EXPECT_OK(rig.read_back("west"));
  expect_kept();
}

}  // namespace
}  // namespace tidemark::history
