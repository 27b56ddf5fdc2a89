// A copy that does not serve has taken a file with other content on the operator's word.
#include "env/whole_file.h"
#include "inspect/site_snapshots.h"
#include "node/tests/copies_rig.h"
#include "undo/protocol.h"

namespace tidemark::node {
namespace {

using testing::HasSubstr;

class TrustedCopy : public CopiesRig {
 protected:
  void SetUp() override {
    group.file.shards.at("s0").volumes.push_back({"box", kSize, "box"});
    start_all();
    ASSERT_OK(write("east", "box", mail));
    run_for(10s);
  }
  void trust_another_file_on(const std::string& node) { trust_another_file_on(node, later); }
  void trust_another_file_on(const std::string& node, const Bytes& content) {
    fake::Disk& disk = group.machine(node).disk();
    ASSERT_OK(env::replace_file(disk, "/data/shards/s0/volumes/box", content));
    ASSERT_OK(env::replace_file(disk, "/data/shards/s0/trust-volume-box", ""));
    group.start(node);
  }
};

TEST_F(TrustedCopy, HoldsUpASwitchoverUntilItsDisputeIsSettled) {
  group.stop("west-0");
  trust_another_file_on("west-0");
  run_for(1s);
  ASSERT_THAT(error_of(group.switch_over("west")), HasSubstr("may differ"));
  EXPECT_TRUE(read("east", "box") == mail);
  ASSERT_OK(group.machine("east-0").disk().remove("/data/shards/s0/disputed"));
  ASSERT_OK(group.switch_over("west"));
  EXPECT_TRUE(read("west", "box") == mail);
  EXPECT_EQ(group.look("west").node_of_shard.at("s0"), "west-0");
  run_for(5s);
  EXPECT_OK(group.switch_over("east"));
}

TEST_F(TrustedCopy, IsNotPromotedInPlaceOfTheOther) {
  group.stop("west-0");
  trust_another_file_on("west-0");
  run_for(2s);
  ASSERT_OK(group.fail_over());
  EXPECT_TRUE(read("west", "box") == mail);
}

TEST_F(TrustedCopy, IsNotRestoredFromInPlaceOfTheOther) {
  group.stop("west-0");
  trust_another_file_on("west-0");
  run_for(2s);
  for (const char* node : {"east-0", "east-1"}) empty_the_disk_of(node);
  for (const char* node : {"east-0", "east-1"}) group.start(node);
  run_for(10s);
  ASSERT_OK(restore());
  EXPECT_EQ(plan.shards.at(0).copy, "west-1");
  EXPECT_TRUE(read("east", "box") == mail);
}

TEST_F(TrustedCopy, RegainsASnapshotFromBeforeItsDisputeWasSettled) {
  group.stop("west-0");
  trust_another_file_on("west-0");
  run_for(12s);
  admin::Desk desk = group.desk();
  inspect::SiteSnapshots snapshots(desk.env(), group.file, "west");
  const auto made = desk.await<Result<history::SnapshotStatus>>(
      [&](const auto& done) { snapshots.create({.name = "night"}, done); });
  ASSERT_OK(made);
  EXPECT_THAT(made->nodes_of.at("s0"), testing::ElementsAre("west-1"));
  ASSERT_OK(group.machine("east-0").disk().remove("/data/shards/s0/disputed"));
  run_for(30s);
  group.start("west-0");
  run_for(10s);
  ASSERT_THAT(group.look("west").problems, testing::IsEmpty());
  const auto holders = [&] {
    const auto listed =
        desk.await<history::SnapshotList>([&](const auto& done) { snapshots.list(done); });
    return listed.find("night").value().nodes_of.at("s0");
  };
  EXPECT_THAT(holders(), testing::ElementsAre("west-1", "west-0"));
  ASSERT_OK(group.fail_over());
  run_for(5s);
  ASSERT_EQ(group.look("west").node_of_shard.at("s0"), "west-0");
  EXPECT_THAT(holders(), testing::ElementsAre("west-1", "west-0"));
  const auto kept = group.open("west", undo::snapshot_export_name(made->about, "box"));
  ASSERT_OK(kept);
  EXPECT_TRUE(desk.await<Result<Bytes>>(
                  [&](const auto& done) { (*kept)->read(0, mail.size(), done); }) == mail);
}

TEST_F(TrustedCopy, IsComparedInABlockOfWhichAClientKeepsWritingAPart) {
  group.stop("west-0");
  Bytes other = mail;
  other[0] = '?';
  trust_another_file_on("west-0", other);
  const auto box = group.open("east", "box").value();
  const Bytes sector = mail.substr(0, 512);
  for (int write = 0; write < 10000; ++write) {
    box->write(3584, sector, false, [](const Status&) {});
    run_for(2ms);
  }
  EXPECT_THAT(error_of(group.switch_over("west")), HasSubstr("may differ"));
}

TEST_F(TrustedCopy, IsNotDisputedForTheWritesThatComeMeanwhile) {
  group.stop("west-0");
  trust_another_file_on("west-0", mail);
  const auto box = group.open("east", "box").value();
  for (int write = 0; write < 10000; ++write) {
    box->write(3584, Bytes(1024, static_cast<char>(write)), false, [](const Status&) {});
    run_for(2ms);
  }
  EXPECT_FALSE(group.machine("east-0").disk().list("/data/shards/s0/disputed"));
  EXPECT_OK(group.switch_over("west"));
}

TEST_F(TrustedCopy, InheritsNothingFromTheOwnerOfALaterEpoch) {
  group.stop("west-0");
  trust_another_file_on("west-0");
  run_for(12s);
  ASSERT_OK(group.fail_over());
  ASSERT_OK(group.rejoin_east());
  run_for(20s);
  EXPECT_FALSE(move_to("west-0"));
  EXPECT_TRUE(read("west", "box") == mail);
}

TEST_F(TrustedCopy, InheritsNothingFromAnOwnerThatNeverHeardOfIt) {
  group.file.failover.move_after.reset();
  ASSERT_OK(group.reload());
  group.stop("east-0");
  group.stop("east-1");
  trust_another_file_on("east-1");
  run_for(10s);
  EXPECT_THAT(error_of(move_to("east-1")), HasSubstr("has yet to be compared"));
}

}  // namespace
}  // namespace tidemark::node
