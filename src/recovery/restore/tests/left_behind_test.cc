// Hosts are left behind one after the other, so their shards and databases have different last
// cuts.
#include <gmock/gmock.h>

#include "admin/detachment.h"
#include "restore/tests/rig.h"
#include "simulator/tests/scenario.h"

namespace tidemark::restore {
namespace {

using testing::HasSubstr;

class LeftBehind : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(rig.cluster().start());
    rig.run_for(2s);
  }
  void await_left_behind(std::size_t shards) {
    ASSERT_OK(rig.await("shards to be left behind", [&] {
      rig.run_for(500ms);
      const auto newest = rig.cluster().fresh_status("west").newest;
      return newest && newest->shards_left_behind.size() == shards;
    }));
    rig.run_for(2s);
  }
  void kill(const std::string& node) { rig.cluster().machine(node).kill(); }
  // From here on only west-0 has the last writes of east-3, which is lost.
  void lose_a_host_while_a_copy_is_away() {
    kill("west-1");
    rig.run_for(8s);
    rig.stop_clients();
    rig.run_for(1s);
    last = rig.read("s3.data").value();
    rig.lose_disk("east-3");
  }
  void expect_the_restore_to_wait_for_west_0() {
    const Status refused = rig.restore(true);
    ASSERT_FALSE(refused);
    EXPECT_THAT(refused.error().message, HasSubstr("west-0"));
    rig.cluster().world().etcd("west").faults().down = false;
    rig.hosts().start("west-0");
    rig.run_for(3s);
    ASSERT_OK(rig.restore(true));
    EXPECT_TRUE(rig.read("s3.data") == last);
  }

  Rig rig{1, config::Mirrors::kOff};
  Bytes last;
};

TEST_F(LeftBehind, ARestoreTakesNoOlderImageThanASilentCopyHas) {
  kill("east-0");
  await_left_behind(1);
  lose_a_host_while_a_copy_is_away();
  await_left_behind(2);
  kill("west-0");
  rig.hosts().start("west-1");
  rig.run_for(8s);
  expect_the_restore_to_wait_for_west_0();
}

TEST_F(LeftBehind, ARestoreDoesNotTrustACopyThatMayNotKnowTheLastCommits) {
  lose_a_host_while_a_copy_is_away();
  kill("west-0");
  rig.cluster().world().etcd("west").faults().down = true;
  rig.hosts().start("west-1");
  rig.run_for(2s);
  expect_the_restore_to_wait_for_west_0();
}

TEST_F(LeftBehind, OneCopyWithTheShardsLastCutWillDo) {
  kill("east-0");
  await_left_behind(1);
  rig.stop_clients();
  rig.run_for(1s);
  last = rig.read("s3.data").value();
  rig.lose_disk("east-3");
  await_left_behind(2);
  kill("west-0");
  ASSERT_OK(rig.restore(true));
  EXPECT_TRUE(rig.read("s3.data") == last);
}

// The standby then has the only image of s3.
class Outsider : public LeftBehind, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(LeftBehind::SetUp());
    rig.stop_clients();
    rig.run_for(1s);
    last = rig.read("s3.data").value();
    rig.hosts().wipe("east-3");
    await_left_behind(1);
    admin::Desk desk = rig.cluster().desk();
    ASSERT_OK(GetParam() ? admin::detach(desk, {"s3"}, true) : Status{});
    rig.run_for(1s);
  }
  void replace_disk(const std::string& node) {
    rig.hosts().wipe(node);
    rig.hosts().start(node);
    rig.run_for(10s);
  }
  Status promote(const std::set<std::string>& without_nodes = {}) {
    simulator::cut_power(rig.cluster(), "east");
    simulator::Console& console = rig.cluster().console("west");
    console.begin_promotion(false, without_nodes, admin::Image::kNewest);
    TRY(rig.await("the promotion", [&] { return !console.is_busy(); }));
    return console.outcome();
  }
  // Of s3, west-1 then has the image, and west-0 nothing.
  void blank_a_copy_while_the_other_is_away() {
    replace_disk("west-0");
    kill("west-1");
    rig.run_for(2s);
    kill("west-0");
    ASSERT_OK(rig.cluster().machine("west-0").disk().remove(folder_of_s3("west-0")));
    rig.hosts().start("west-0");
    rig.run_for(8s);
  }
  std::string folder_of_s3(const std::string& node) {
    return node::ShardDisk::folder_of(rig.cluster().config().nodes.at(node), "s3");
  }
  Bytes withheld_on(const std::string& node) {
    return rig.read(rig.hosts().node(node)->open("s3.data@stale")).value_or("");
  }
  Bytes set_aside_on(const std::string& node) {
    const auto file = rig.cluster().machine(node).disk().open(
        folder_of_s3(node) + "/salvage/epoch-1-unpromoted/s3.data.changes",
        env::OpenMode::kExisting);
    Bytes content(last.size(), '\0');
    return file && (*file)->read(0, content) ? content : "";
  }
};
INSTANTIATE_TEST_SUITE_P(IsDetached, Outsider, testing::Bool());

// lend-an-outsiders-image
TEST_P(Outsider, ItsImageOutlastsEachOfTheStandbysDisks) {
  replace_disk("west-0");
  kill("west-0");
  rig.hosts().start("west-0");
  rig.run_for(1s);
  replace_disk("west-1");
  replace_disk("west-0");
  rig.hosts().start("east-3");
  rig.run_for(6s);
  ASSERT_OK(rig.restore(true));
  EXPECT_TRUE(rig.read("s3.data") == last);
}

TEST_P(Outsider, APromotionLeavesItToTheSilentCopyIfTheOtherIsBlank) {
  blank_a_copy_while_the_other_is_away();
  ASSERT_OK(promote());
  rig.hosts().start("west-1");
  rig.run_for(5s);
  EXPECT_TRUE(withheld_on("west-1") == last);
}

TEST_P(Outsider, ACopyThatWasGivenUpSetsItsImageAside) {
  blank_a_copy_while_the_other_is_away();
  ASSERT_OK(promote({"west-1"}));
  rig.hosts().start("west-1");
  rig.run_for(5s);
  EXPECT_TRUE(set_aside_on("west-1") == last);
}

TEST_P(Outsider, ItIsRestoredFromItsSecondCopyJustAfterAPromotion) {
  rig.cluster().network().partition("west-0", "west-1");
  ASSERT_OK(promote());
  rig.hosts().wipe("west-1");
  rig.cluster().network().heal_all();
  rig.lose_disk("west-1");
  rig.run_for(3s);
  ASSERT_OK(rig.restore(true));
  EXPECT_TRUE(withheld_on("west-1") == last);
}

TEST_P(Outsider, AnOwnerThatReturnsEmptyWaitsToBeRestored) {
  rig.cluster().console("west").begin_promotion(false, {}, admin::Image::kNewest);
  ASSERT_OK(rig.await("the epoch", [&] { return rig.cluster().source() == "west"; }));
  rig.lose_disk("west-1");
  simulator::cut_power(rig.cluster(), "east");
  rig.run_for(8s);
  ASSERT_OK(rig.restore(true));
  EXPECT_TRUE(withheld_on("west-1") == last);
}

// The standby holds every write of s2, but "split" must go back to before east-1 was left behind.
TEST_F(LeftBehind, ALostShardThatCouldLoseNothingGoesBackWithItsDatabase) {
  kill("east-1");
  await_left_behind(1);
  rig.stop_clients();
  const Contents at_cut = rig.committed().value();
  ASSERT_FALSE(rig.read("s2.data") == at_cut.at("s2.data"));
  const Bytes log = rig.read("s2.log").value();
  rig.hosts().stop("east-2");
  rig.run_for(3s);
  rig.lose_disk("east-2");
  rig.lose_disk("east-1");
  ASSERT_OK(rig.restore(true));
  EXPECT_TRUE(rig.read("s1.log") == at_cut.at("s1.log"));
  EXPECT_TRUE(rig.read("s2.data") == at_cut.at("s2.data"));
  EXPECT_TRUE(rig.read("s2.log") == log);
  EXPECT_OK(rig.await_equal_sites());
}

}  // namespace
}  // namespace tidemark::restore
