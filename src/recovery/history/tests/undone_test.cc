// What a promotion that goes back may end, and that it stays ended.
#include <gmock/gmock.h>

#include "history/tests/rig.h"

namespace tidemark::history {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class GoingBack : public testing::Test {
 protected:
  static config::Config some_config() {
    config::Config config = simulator::config_of({.shards = 1, .source_copies = 2});
    config.history = with_history().history;
    return config;
  }
  void SetUp() override {
    ASSERT_OK(rig.start());
    rig.run_for(3s);
    point = rig.inspect().points.back();
    rig.run_for(2s);
  }
  void lock_one_without(const std::string& node) {
    rig.machine(node).kill();
    rig.run_for(3s);
    ASSERT_OK(rig.create({.name = "weekly", .lock = 1h}));
    rig.run_for(1s);
  }
  // It then has no room to regain a snapshot.
  void start_cramped(const std::string& node) {
    fake::Disk& disk = rig.machine(node).disk();
    auto take_the_room = [&] {
      disk.faults().capacity = disk.bytes_used() + 19 * rig.config().journal_size / 4;
      return false;
    };
    take_the_room();
    rig.hosts().start(node);
    rig.world().run_until(take_the_room, 6s);
    ASSERT_THAT(rig.snapshots().find("weekly").value().shards_on_one_copy, testing::SizeIs(1));
  }
  std::string refusal() {
    const auto reserved = rig.reserve(point);
    return reserved ? "" : reserved.error().message;
  }
  std::vector<std::uint64_t> later_points() {
    std::vector<std::uint64_t> cuts;
    for (const proto::Point& one : rig.inspect().points) {
      if (one.epoch() == 1 && one.cut().number() > point.cut().number()) {
        cuts.push_back(one.cut().number());
      }
    }
    return cuts;
  }

  Rig rig{1, some_config()};
  proto::Point point;
};

TEST_F(GoingBack, IsRefusedForALockThatOnlyOneCopyHas) {
  lock_one_without("west-1");
  start_cramped("west-1");
  EXPECT_THAT(refusal(), HasSubstr("would end snapshot weekly, which is locked"));
}

TEST_F(GoingBack, IsRefusedByACopyThatHasOnlyHeardOfTheLock) {
  lock_one_without("west-1");
  start_cramped("west-1");
  rig.machine("west-0").kill();
  rig.run_for(3s);
  EXPECT_THAT(refusal(), HasSubstr("would end snapshot weekly, which is locked"));
}

TEST_F(GoingBack, LeavesALockedSnapshotOfASilentCopyToBeRegained) {
  lock_one_without("west-1");
  rig.machine("west-0").kill();
  rig.hosts().start("west-1");
  rig.run_for(8s);
  ASSERT_OK(rig.reserve(point));
  ASSERT_OK(rig.promote_at(point.cut()));
  rig.hosts().start("west-0");
  rig.run_for(20s);
  ASSERT_OK(rig.check_snapshot("weekly"));
  EXPECT_THAT(rig.snapshots().find("weekly").value().shards_on_one_copy, IsEmpty());
  EXPECT_THAT(later_points(), IsEmpty());
}

TEST_F(GoingBack, EndsThePastOfACopyThatReturnsOnlyAfterTheFailback) {
  ASSERT_OK(rig.create({"later"}));
  rig.machine("west-1").kill();
  rig.run_for(3s);
  ASSERT_OK(rig.reserve(point));
  ASSERT_OK(rig.promote_at(point.cut()));
  ASSERT_OK(rig.await("east to be deposed", [this] {
    return rig.console("east").status().role == wire::Role::kDeposed;
  }));
  ASSERT_OK(rig.rejoin("east"));
  ASSERT_OK(rig.switch_over("east"));
  rig.hosts().start("west-1");
  for (int looks = 0; looks < 100; ++looks) {
    rig.run_for(100ms);
    ASSERT_THAT(later_points(), IsEmpty());
  }
  rig.machine("west-0").kill();
  EXPECT_THAT(later_points(), IsEmpty());
  EXPECT_THAT(rig.snapshots().snapshots, IsEmpty());
}

}  // namespace
}  // namespace tidemark::history
