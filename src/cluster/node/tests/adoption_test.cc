// A volume is added with its data on one of its shard's two source nodes, and the other serves.
#include "node/tests/copies_rig.h"
#include "node/tests/copy_moves.h"
#include "status/orders.h"

namespace tidemark::node {
namespace {

using testing::HasSubstr;

class Adoption : public CopiesRig {
 protected:
  void SetUp() override {
    group.file.failover.move_after.reset();
    start_all();
  }
  void move_after_an_unfinished_start() {
    group.stop("east-0");
    adopt("archive", "east-0", mail);
    ASSERT_OK(group.reload());
    group.world.etcd("east").faults().down = true;
    group.start("east-0");
    run_for(3s);
    group.stop("east-0");
    group.world.etcd("east").faults().down = false;
    run_for(8s);
    ASSERT_OK(move_to("east-1"));
  }
  void expect_it_only_at_home() {
    run_for(10s);
    EXPECT_FALSE(group.open("east", "archive"));
    EXPECT_THAT(causes_of(group.look("east")), HasSubstr("tidemark move s0 --to east-0"));
    ASSERT_TRUE(file_on("east-0", "/archive") == mail);
    ASSERT_OK(move_to("east-0"));
    EXPECT_TRUE(read("east", "archive") == mail);
    ASSERT_OK(group.await_protection());
    ASSERT_OK(move_to("east-1"));
    EXPECT_TRUE(read("east", "archive") == mail);
  }
};

TEST_F(Adoption, IsRefusedOnTheHomeOfAShardThatHasMoved) {
  ASSERT_OK(move_to("east-1"));
  const config::Config before = group.file;
  adopt("archive", "east-0", mail);
  ASSERT_THAT(error_of(group.reload()), HasSubstr("tidemark move"));
  const config::Config with_it = std::exchange(group.file, before);
  ASSERT_OK(move_to("east-0"));
  group.file = with_it;
  ASSERT_OK(group.reload());
  EXPECT_TRUE(read("east", "archive") == mail);
}

TEST_F(Adoption, IsRefusedOnTheLocalCopy) {
  adopt("archive", "east-0", blank);
  adopt("archive", "east-1", mail);
  EXPECT_THAT(error_of(group.reload()), HasSubstr("/archive holds data"));
}

TEST_F(Adoption, IsRefusedWhileTheNodeThatMayHaveTheDataIsSilent) {
  ASSERT_OK(move_to("east-1"));
  adopt("archive", "east-0", mail);
  adopt("archive", "east-1", blank);
  group.machine("east-0").kill();
  EXPECT_THAT(error_of(group.reload()), HasSubstr("east-0 does not answer"));
}

TEST_F(Adoption, OfBlankFilesNeedsNoMove) {
  ASSERT_OK(move_to("east-1"));
  adopt("archive", "east-0", blank);
  adopt("archive", "east-1", blank);
  ASSERT_OK(group.reload());
  EXPECT_OK(write("east", "archive", mail));
}

// add-a-volume-where-its-data-is
TEST_F(Adoption, WaitsForTheShardIfThatIsHandedOverFirst) {
  group.machine("east-0").kill();
  adopt("archive", "east-0", mail);
  adopt("archive", "east-1", blank);
  ASSERT_OK(group.reload());
  run_for(5s);
  ASSERT_OK(move_to("east-1"));
  group.start("east-0");
  expect_it_only_at_home();
}

TEST_F(Adoption, WaitsForTheShardAlsoOnceTheCopyHasLeftTheNodeWithTheFile) {
  group.machine("east-0").kill();
  adopt("archive", "east-0", mail);
  ASSERT_OK(group.reload());
  run_for(5s);
  ASSERT_OK(move_to("east-1"));
  ASSERT_OK(move_copy(group, "s0", "east-0", "east-2"));
  group.start("east-0");
  group.stop("east-1");
  group.start("east-1");
  run_for(10s);
  EXPECT_FALSE(group.open("east", "archive"));
  EXPECT_THAT(causes_of(group.look("east")), HasSubstr("may be on east-0"));
  const config::Config with_it = group.file;
  group.file.shards.at("s0").volumes.pop_back();
  ASSERT_OK(group.reload({.may_remove = true}));
  ASSERT_OK(move_copy(group, "s0", "east-2", "east-0"));
  ASSERT_OK(move_to("east-0"));
  group.file = with_it;
  ASSERT_OK(group.reload());
  EXPECT_TRUE(read("east", "archive") == mail);
}

TEST_F(Adoption, IsRefusedOnTheNodeToWhichACopyIsMoving) {
  ASSERT_OK(write("east", "s0.data", later));
  group.machine("east-2").timing().disk = 500ms;
  const config::Config config = seated_config(group, "east-0");
  group::Rosters order;
  group::Roster& roster = *order.add_all();
  roster = group::next_roster(config, config.shards.at("s0"), "east");
  roster.set_leaver("east-1");
  roster.set_joiner("east-2");
  roster.set_epoch(1);
  ASSERT_OK(group::add_warrant(group.desk().env().network, roster));
  group.host("east-0").keeper().rosters().learn(order);
  run_for(200ms);
  adopt("archive", "east-2", mail);
  EXPECT_THAT(error_of(group.reload()), HasSubstr("shard s0 is moving"));
}

TEST_F(Adoption, WaitsForTheShardIfAMoveOvertakesTheReload) {
  ASSERT_OK(move_to("east-1"));
  adopt("archive", "east-0", mail);
  ASSERT_OK(group.spread_from("east-2"));
  expect_it_only_at_home();
}

TEST_F(Adoption, WaitsForTheShardIfAWholeHandoverFallsWithinTheReload) {
  adopt("archive", "east-0", mail);
  adopt("archive", "east-1", blank);
  group.after_next_line = [this] { ASSERT_OK(move_to("east-1")); };
  ASSERT_OK(group.reload());
  expect_it_only_at_home();
}

TEST_F(Adoption, SurvivesAnOwnerThatListedTheVolumeAndNeverServedIt) {
  move_after_an_unfinished_start();
  group.start("east-0");
  expect_it_only_at_home();
}

TEST_F(Adoption, AnOldOwnerKeepsItsFileFromAnHeirThatAddedTheVolumeBlank) {
  move_after_an_unfinished_start();
  auto& paths = group.file.shards.at("s0").volumes.back().paths;
  const auto on_home = std::exchange(paths, {});
  ASSERT_OK(group.reload());
  ASSERT_TRUE(read("east", "archive") == blank);
  paths = on_home;
  ASSERT_OK(group.reload());
  group.start("east-0");
  run_for(15s);
  EXPECT_TRUE(file_on("east-0", "/archive") == mail);
}

}  // namespace
}  // namespace tidemark::node
