// A copy whose disk is full or hangs holds no command, if the shard's other copy is sound.
#include <gmock/gmock.h>

#include "history/tests/rig.h"
#include "simulator/tests/scenario.h"

namespace tidemark::history {
namespace {

class SickCopy : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(rig.start(simulator::kLight));
    rig.run_for(3s);
    point = rig.inspect().points.at(1);
    ASSERT_OK(rig.create({"old"}));
  }
  void hang_for(Nanos time) {
    rig.machine("west-0").timing().disk = fake::kHung;
    rig.run_for(time);
    began = rig.world().now();
  }
  Nanos taken() { return rig.world().now() - began; }

  Rig rig{1, with_history()};
  proto::Point point;
  Nanos began{};
};

TEST_F(SickCopy, ADrillAndASnapshotAreReadFromTheOther) {
  hang_for(10s);
  EXPECT_EQ(rig.snapshots().find("old").value().nodes_of.at("s0").front(), "west-1");
  const inspect::DrillStatus drill = rig.start_drill(&point).value();
  ASSERT_EQ(drill.node_of.at("s0"), "west-1");
  EXPECT_OK(rig.check(drill));
}

TEST_F(SickCopy, NoDrillStartsWhileTheOnlyCopyHangs) {
  hang_for(10s);
  rig.machine("west-1").kill();
  const auto refused = rig.start_drill(&point);
  EXPECT_THAT(refused ? "" : refused.error().message, testing::HasSubstr("its disk hangs"));
  const auto recovery = rig.env().loop.timer([&] { rig.machine("west-0").timing().disk = {}; });
  recovery->set(3s);
  EXPECT_OK(rig.start_drill(&point));
}

TEST_F(SickCopy, OneThatIsKnownToHangIsNotWaitedFor) {
  hang_for(10s);
  EXPECT_OK(rig.create({.name = "past", .at = inspect::CutNumber{point.cut().number()}}));
  EXPECT_OK(rig.create({"present"}));
  EXPECT_OK(rig.remove("old"));
  ASSERT_OK(rig.reserve(point));
  EXPECT_LT(taken(), 8s);
  ASSERT_OK(rig.promote_at(point.cut()));
  EXPECT_OK(rig.read_back("west"));
}

TEST_F(SickCopy, OneThatHasJustHungIsLeftToRegainTheSnapshot) {
  hang_for(0s);
  EXPECT_OK(rig.create({.name = "past", .at = inspect::CutNumber{point.cut().number()}}));
  EXPECT_LT(taken(), 15s);
  rig.machine("west-0").timing().disk = {};
  rig.run_for(15s);
  EXPECT_THAT(rig.snapshots().find("past").value().shards_on_one_copy, testing::IsEmpty());
  EXPECT_OK(rig.check_snapshot("past"));
}

TEST_F(SickCopy, ADeletionNeedsOneCopyThatCanStoreIt) {
  ASSERT_OK(rig.create({"other"}));
  rig.machine("west-0").disk().faults().free_inodes = 0;
  EXPECT_OK(rig.remove("old"));
  rig.machine("west-0").power_cut();
  rig.machine("west-0").disk().faults() = {};
  rig.hosts().start("west-0");
  rig.run_for(5s);
  EXPECT_FALSE(rig.snapshots().find("old"));
  for (const char* node : {"west-0", "west-1"}) rig.machine(node).disk().faults().free_inodes = 0;
  EXPECT_FALSE(rig.remove("other"));
}

}  // namespace
}  // namespace tidemark::history
