// A deposed owner dies as its rejoin begins, and its copy is moved to another node.
#include "admin/move.h"
#include "simulator/held_copy.h"
#include "simulator/tests/scenario.h"
#include "simulator/way_back.h"

namespace tidemark::simulator {
namespace {

class DepartedCopy : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    ASSERT_OK(cluster.catch_up());
    cluster.network().partition("east", "west");
    cluster.traffic().client("east", "s0").write({1, 0, 400 * kKiB}, true);
    ASSERT_OK(await_answers(cluster));
    cluster.oracle().expect_handover(true);
    ASSERT_OK(cluster.promote("west"));
    cluster.network().heal_all();
    cluster.run_for(4s);
    cluster.console("east").begin_rejoin();
    ASSERT_OK(cluster.await("the rejoin to begin", [&] {
      return read_deposed(disk(), folder_of("s0"), cluster.hosts().parts().at("s0")).has_value();
    }));
    cluster.machine("east-0").kill();
    std::ignore = cluster.await_command("east");
    ASSERT_OK(
        cluster.await("an image", [&] { return cluster.fresh_status("east").is_promotable; }));
    admin::Desk desk = cluster.desk();
    auto plan = admin::plan_move(desk, "east", {.names = {"s0"}, .to = "east-2", .from = "east-0"});
    ASSERT_OK(plan);
    ASSERT_OK(admin::carry_out(desk, *plan,
                               {[](const auto&) {}, [](const auto&...) { return Status{}; }}));
    cluster.hosts().start("east-0");
    ASSERT_OK(cluster.catch_up());
    ASSERT_OK(cluster.await("the copy to be named", [&] {
      const auto strays = cluster.hosts().node("east-0")->status({}).stray_copies();
      return strays.contains("s0") && strays.at("s0").contains("its salvage is not whole");
    }));
  }
  fake::Disk& disk() { return cluster.machine("east-0").disk(); }

  Cluster cluster{1, {.shards = 1}};
};

TEST_F(DepartedCopy, KeepsInItsVolumesWhatItHasNotSetAside) { EXPECT_OK(check_set_aside(cluster)); }

TEST_F(DepartedCopy, IsNotTakenAtItsWord) {
  disk().flip_bit(folder_of("s0") + "/volumes/s0.data", 440 * kKiB);
  EXPECT_FALSE(check_set_aside(cluster));
}

TEST_F(DepartedCopy, IsExcusedTheBlockThatAStrikeHitAndNoOther) {
  disk().flip_bit(folder_of("s0") + "/volumes/s0.data", 440 * kKiB);
  cluster.hosts().wounds().note_rot("east-0", "s0.data", 440 * kKiB);
  EXPECT_OK(check_set_aside(cluster));
  disk().flip_bit(folder_of("s0") + "/volumes/s0.data", 444 * kKiB);
  EXPECT_FALSE(check_set_aside(cluster));
}

}  // namespace
}  // namespace tidemark::simulator
