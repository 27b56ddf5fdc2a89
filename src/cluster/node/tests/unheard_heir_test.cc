// A shard is handed over while the link is down, so the promoted site knows nothing of its heir.
#include "node/tests/copies_rig.h"
#include "rejoin/salvage_reader.h"

namespace tidemark::node {
namespace {

using admin::proto::ShardStatus;

// east-2 has no copy of s0. It is its third voter, and a peer of both copies.
class UnheardHeir : public CopiesRig {
 protected:
  UnheardHeir() : CopiesRig(4) {}

  void SetUp() override {
    start_all();
    group.world.network().partition("east", "west");
    ASSERT_OK(write("east", "s0.log", mail));
    run_for(2s);
  }
  // The old owner's journal ends up the longer one.
  void hand_over() {
    const auto client = group.open("east", "s0.data");
    ASSERT_OK(client);
    group.world.network().isolate("east-0");
    etcd().faults().unreachable_from = {"east-0"};
    (*client)->write(0, Bytes(4 * kSize, 'u'), true, [](const Status&) {});
    run_for(200ms);
    group.machine("east-0").kill();
    group.world.network().rejoin("east-0");
    etcd().faults().unreachable_from = {};
    ASSERT_TRUE(group.world.run_until(
        [&] { return group.host("east-1").open("s0.log").has_value(); }, 30s));
    ASSERT_OK(write("east", "s0.log", later));
  }
  void fail_over() {
    for (const std::string& node : group.file.nodes_of("east")) group.machine(node).kill();
    group.world.network().heal_all();
    ASSERT_OK(promote("west"));
  }
  void bring_back(const std::vector<std::string>& nodes) {
    for (const std::string& node : nodes) group.start(node);
    run_for(10s);
  }
  bool claims_the_last_writes(const std::string& node) {
    const admin::proto::NodeStatus status = group.host(node).node().status({});
    admin::Desk desk = group.desk();
    const auto disk = rejoin::ask_about_disk(desk.env(), desk.waiter(), node, "s0");
    const bool claims = !status.shards().empty() && !status.shards(0).returnable_volumes().empty();
    EXPECT_EQ(disk && !disk->is_lost, claims);
    EXPECT_EQ(group.host(node).open("s0.log@stale").has_value(), claims);
    return claims;
  }
  fake::Etcd& etcd() { return group.world.etcd("east"); }
};

TEST_F(UnheardHeir, IsFoundThoughItAndEtcdAreDown) {
  ASSERT_NO_FATAL_FAILURE(hand_over());
  ASSERT_NO_FATAL_FAILURE(fail_over());
  etcd().faults().down = true;
  bring_back({"east-0", "east-2", "east-3"});
  EXPECT_FALSE(claims_the_last_writes("east-0"));
  EXPECT_FALSE(group.look("east").node_of_shard.contains("s0"));
  bring_back({"east-1"});
  EXPECT_TRUE(claims_the_last_writes("east-1"));
  EXPECT_EQ(group.look("east").node_of_shard.at("s0"), "east-1");
}

TEST_F(UnheardHeir, HasTheImageFromBeforeTheRejoinThoughEtcdIsEmpty) {
  ASSERT_NO_FATAL_FAILURE(hand_over());
  ASSERT_NO_FATAL_FAILURE(fail_over());
  etcd().wipe();
  bring_back(group.file.nodes_of("east"));
  for (const std::string& node : group.file.nodes_of("west")) group.machine(node).kill();
  ASSERT_OK(promote("east", admin::Image::kBeforeRejoin));
  EXPECT_TRUE(read("east", "s0.log") == later);
}

TEST_F(UnheardHeir, IsRuledOutOnlyOnceSomeoneAnswersWhoCanTell) {
  ASSERT_NO_FATAL_FAILURE(fail_over());
  etcd().faults().down = true;
  bring_back({"east-0"});
  EXPECT_FALSE(claims_the_last_writes("east-0"));
  bring_back({"east-2", "east-3"});
  EXPECT_TRUE(claims_the_last_writes("east-0"));
}

TEST_F(UnheardHeir, IsNotRuledOutByAnEtcdFromABackup) {
  const fake::Etcd::Snapshot backup = etcd().snapshot();
  ASSERT_NO_FATAL_FAILURE(hand_over());
  ASSERT_NO_FATAL_FAILURE(fail_over());
  etcd().roll_back(backup);
  bring_back({"east-0"});
  EXPECT_FALSE(claims_the_last_writes("east-0"));
  bring_back({"east-1"});
  EXPECT_FALSE(claims_the_last_writes("east-0"));
  EXPECT_TRUE(claims_the_last_writes("east-1"));
}

TEST_F(UnheardHeir, IsRuledOutByTheOtherCopyOnAnEmptyDisk) {
  ASSERT_NO_FATAL_FAILURE(fail_over());
  empty_the_disk_of("east-1");
  bring_back({"east-0"});
  EXPECT_FALSE(claims_the_last_writes("east-0"));
  bring_back({"east-1"});
  EXPECT_TRUE(claims_the_last_writes("east-0"));
}

using Fencing = CopiesRig;

// A rejoin would find nothing to carry back.
TEST_F(Fencing, AShardIsNotFencedBeforeItListsItsVolumes) {
  start_all();
  group.world.network().partition("east", "west");
  ASSERT_OK(promote("west"));
  group.world.etcd("east").faults().deaf = {"east-0"};
  group.world.network().heal_all();
  ShardStatus shard;
  auto is_fenced = [&] {
    const admin::proto::NodeStatus status = group.host("east-0").node().status({});
    if (!status.shards().empty()) shard = status.shards(0);
    return shard.phase() == ShardStatus::FENCED;
  };
  ASSERT_TRUE(group.world.run_until(is_fenced, 30s));
  EXPECT_THAT(shard.returnable_volumes(), testing::UnorderedElementsAre("s0.log", "s0.data"));
}

}  // namespace
}  // namespace tidemark::node
