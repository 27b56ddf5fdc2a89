// Whom an owner and an heir need, among a shard's three voters.
#include "node/state.pb.h"
#include "node/tests/handover_rig.h"
#include "notes/twin_file.h"
#include "store/superblock.h"
#include "wire/pack.h"

namespace tidemark::node {
namespace {

using testing::HasSubstr;

constexpr simulator::Shape kFourNodes{.east_nodes = 4, .shards = 1, .source_copies = 2};

void cut_power_with_etcd(HandoverRig& rig) {
  cut_power(rig, "east");
  rig.etcd().restart_all();
}

// One that counts: it is stored, and names that node among the voters.
bool has_a_vote(HandoverRig& rig, const std::string& node) {
  const Bytes file = notes::read_twins(rig.machine(node).disk(), "/data/owners").value();
  auto votes = wire::unpack<notes::proto::Votes>(file).value();
  return std::ranges::count((*votes.mutable_by_shard())["s0"].vote().voters(), node) > 0;
}

TEST(Voters, AnOwnerRestartsWithNoOtherVoterAndNoLinkWhileEtcdHasRunOn) {
  HandoverRig rig(1, kFourNodes);
  ASSERT_OK(rig.start());
  rig.etcd().restart_all();  // It claims anew, while it can.
  rig.run_for(6s);
  rig.network().partition("east", "west");
  for (const char* node : {"east-0", "east-1", "east-2"}) rig.machine(node).kill();
  for (int round = 0; round < 2; ++round) {
    rig.hosts().start("east-0");
    ASSERT_OK(rig.await_serving("east-0", "s0", 10s));
    rig.run_for(1s);
  }
}

TEST(Voters, AfterAPowerCutAnOwnerNeedsItsLocalCopyOrTheOperatorsWordForEtcd) {
  for (const int east_nodes : {2, 3}) {
    for (const std::string_view other : {"east-1", "east-2"}) {
      SCOPED_TRACE(fmt::format("{} nodes, with {}", east_nodes, other));
      HandoverRig rig(1, {.east_nodes = east_nodes, .shards = 1, .source_copies = 2});
      ASSERT_OK(rig.Cluster::start(simulator::kLight));
      rig.run_for(3s);
      cut_power_with_etcd(rig);
      rig.hosts().start("east-0");
      if (rig.config().nodes.contains(std::string(other))) rig.hosts().start(std::string(other));
      if (other != "east-1") {
        EXPECT_FALSE(rig.await_serving("east-0", "s0", 10s));
        EXPECT_THAT(rig.status_on("east-0").value().problem(), HasSubstr("for east-1 to vote"));
        ASSERT_OK(rig.confirm("east", /*trusts_etcd=*/true));
      }
      EXPECT_OK(rig.await_serving("east-0", "s0", 10s));
    }
  }
}

TEST(Voters, AnHeirThatHasYetToClaimItsShardNeedsOnlyTheThirdAfterAPowerCut) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  rig.machine("east-0").kill();
  ASSERT_OK(rig.await("the heir's key", [&] {
    return rig.key().owner().number() == 1 && rig.key().state() != mirror::ShardKey::HANDING_OVER;
  }));
  cut_power_with_etcd(rig);
  for (const char* node : {"east-1", "east-2"}) rig.hosts().start(node);
  EXPECT_OK(rig.await_serving("east-1", "s0", 10s));
}

TEST(Voters, WithNeitherItWaitsUntilTheOperatorVouchesForEtcd) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  cut_power_with_etcd(rig);
  rig.hosts().start("east-0");
  rig.run_for(10s);
  EXPECT_FALSE(rig.serves("east-0"));
  ASSERT_OK(rig.confirm("east", /*trusts_etcd=*/true));
  ASSERT_OK(rig.await_serving("east-0"));
  rig.hosts().start_the_dead();
  EXPECT_OK(rig.catch_up());
}

TEST(Voters, AThirdWithANewDiskIsEnrolledUnasked) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  rig.hosts().wipe("east-2");
  rig.hosts().start("east-2");
  rig.run_for(3s);
  EXPECT_TRUE(has_a_vote(rig, "east-2"));
}

TEST(Voters, SoIsOneThatAReloadPutsInItsPlace) {
  HandoverRig rig(1, kFourNodes);
  ASSERT_OK(rig.start());
  rig.machine("east-2").kill();
  config::Config file = rig.config();
  file.nodes.erase("east-2");
  rig.edit(file);
  {
    admin::Desk desk = rig.desk();
    ASSERT_OK(rig.hosts().reload(desk, {.may_remove = true}));
  }
  rig.run_for(3s);
  EXPECT_EQ(rig.key().heir_terms().third(), "east-3");
  EXPECT_TRUE(has_a_vote(rig, "east-3"));
}

Status take_back_to_before_votes(fake::Machine& machine) {
  const std::string path = "/data/shards/s0/superblock";
  store::SuperblockFile file(machine.disk().open(path, env::OpenMode::kExisting).value(), path);
  store::pb::Superblock superblock = file.load().value();
  auto state = wire::unpack<proto::ShardState>(superblock.state()).value();
  state.set_format(1);
  superblock.set_state(state.SerializeAsString());
  TRY(file.write(superblock.SerializeAsString()));
  TRY(machine.disk().remove("/data/owners.twin"));
  return machine.disk().remove("/data/owners");
}

TEST(Voters, DisksFromBeforeThereWereVotesCountAtOnce) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  rig.hosts().stop("east-0");
  rig.run_for(6s);
  for (const char* node : {"east-1", "east-2"}) rig.hosts().stop(node);
  rig.run_for(6s);
  rig.etcd().restart_all();
  for (const char* node : {"east-0", "east-1"}) {
    ASSERT_OK(take_back_to_before_votes(rig.machine(node)));
    rig.hosts().start(node);
  }
  EXPECT_OK(rig.await_serving("east-0", "s0", 10s));
}

TEST(Voters, StatusSaysThatALossIsNotCoveredWhileTheThirdIsAway) {
  HandoverRig rig(1, {.east_nodes = 5, .shards = 1, .source_copies = 2});
  ASSERT_OK(rig.start());
  EXPECT_EQ(rig.prospect().obstacle_after_a_loss(), "");
  rig.machine("east-2").power_cut();
  rig.run_for(20s);
  EXPECT_THAT(rig.prospect().obstacle_after_a_loss(), HasSubstr("third voter, east-2"));
  rig.hosts().start("east-2");
  EXPECT_OK(rig.await("the third", [&] { return rig.prospect().obstacle_after_a_loss().empty(); }));
}

TEST(Voters, AThirdWithAFullDiskBarsNoHandover) {
  HandoverRig rig(1, kFourNodes);
  ASSERT_OK(rig.start());
  rig.machine("east-2").disk().faults().capacity = 0;
  rig.run_for(6s);
  ASSERT_OK(rig.await_movable());
  rig.machine("east-0").kill();
  EXPECT_OK(rig.await_serving("east-1"));
}

TEST(Voters, AMoveNeedsNoThird) {
  HandoverRig rig(1, kFourNodes);
  ASSERT_OK(rig.start());
  rig.machine("east-2").kill();
  rig.run_for(6s);
  ASSERT_OK(rig.await_movable());
  ASSERT_OK(rig.order());
  EXPECT_OK(rig.await_serving("east-1", "s0", 2s));
}

TEST(Voters, WithoutItsOwnerAndTheThirdAShardIsStoodInForUntilOneReturnsOrTheOperatorConfirms) {
  for (const std::string_view remedy : {"east-0", "east-2", "confirm"}) {
    SCOPED_TRACE(remedy);
    HandoverRig rig(1, kFourNodes);
    ASSERT_OK(rig.start());
    rig.machine("east-2").kill();
    rig.run_for(6s);
    ASSERT_OK(rig.await_movable());
    rig.machine("east-0").kill();
    rig.run_for(25s);
    EXPECT_FALSE(rig.serves("east-1"));
    EXPECT_THAT(rig.prospect().obstacle(), HasSubstr("the vote of east-0 or east-2"));
    EXPECT_LT(rig.fresh_status("west").lag.value_or(1h), 1s);
    remedy == "confirm" ? void(rig.confirm("east")) : rig.hosts().start(std::string(remedy));
    ASSERT_OK(rig.await_serving("east-1", "s0", 5s));
    rig.hosts().start_the_dead();
    EXPECT_OK(rig.catch_up());
  }
}

TEST(Voters, AShardGoesAloneWhileOnlyTheStandbyHasEndedLocalCopies) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  rig.run_for(3s);
  config::Config file = rig.config();
  file.source_copies = 1;
  for (const char* node : {"west-0", "west-1"}) ASSERT_OK(rig.hosts().hand(node, file));
  rig.etcd().faults().unreachable_from = {"east-0"};
  for (const char* node : {"east-1", "east-2"}) rig.machine(node).kill();
  rig.run_for(5s);  // Its lease runs out.
  rig.etcd().faults().unreachable_from.clear();
  EXPECT_OK(rig.await_serving("east-0", "s0", 10s));
}

}  // namespace
}  // namespace tidemark::node
