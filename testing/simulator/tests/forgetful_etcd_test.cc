// An etcd that was emptied or put back is no proof that its site was never promoted, nor of
// anything else that it lacks.
#include "admin/detachment.h"
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

using testing::HasSubstr;

// A fresh backup lacks nothing that a node which slept through the promotion knows.
enum class Loss { kEmptied, kPutBack, kPutBackFresh };

class ForgetfulEtcd : public testing::TestWithParam<Loss> {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    if (GetParam() == Loss::kPutBack) backup = etcd().snapshot();
    cluster.run_for(2s);
    ASSERT_OK(cluster.catch_up());
    cut_power(cluster, "east");
    cluster.run_for(1s);
  }

  void take_a_fresh_backup() {
    if (GetParam() == Loss::kPutBackFresh) backup = etcd().snapshot();
  }

  fake::Etcd& etcd() { return cluster.world().etcd("west"); }
  void forget_a_promotion_that_west_1_missed() {
    cluster.machine("west-1").kill();
    take_a_fresh_backup();
    ASSERT_OK(cluster.promote("west"));
    cluster.traffic().start(kLight);
    cluster.run_for(1s);
    cluster.machine("west-0").kill();
    cluster.run_for(100ms);
    etcd().roll_back(backup);
    cluster.hosts().start("west-1");
  }
  void expect_to_need_west_0() {
    const Status second = cluster.promote("west");
    ASSERT_FALSE(second);
    EXPECT_THAT(second.error().message, HasSubstr("--without-node NAME\n  west-0"));
  }

  Cluster cluster{1, kTwoShards};
  fake::Etcd::Snapshot backup;
};

// a-refilled-etcd-proves-nothing, a-restarted-etcd-proves-nothing
TEST_P(ForgetfulEtcd, ASecondPromotionWaitsForTheNodeThatServedTheFirst) {
  ASSERT_NO_FATAL_FAILURE(forget_a_promotion_that_west_1_missed());
  cluster.run_for(10s);
  EXPECT_FALSE(cluster.fresh_status("west").is_promotable);
  ASSERT_NO_FATAL_FAILURE(expect_to_need_west_0());
  cluster.hosts().start("west-1");
  cluster.run_for(10s);
  ASSERT_NO_FATAL_FAILURE(expect_to_need_west_0());
  cluster.hosts().start("west-0");
  cluster.run_for(5s);
  EXPECT_EQ(cluster.hosts().node("west-1")->record().epoch().owners().at("s0"), "west-0");
  EXPECT_FALSE(cluster.hosts().node("west-0")->open("s0.log"));
  EXPECT_OK(cluster.promote("west"));
}

TEST_P(ForgetfulEtcd, ItWaitsEvenBeforeALeaderHasRefilledEtcd) {
  ASSERT_NO_FATAL_FAILURE(forget_a_promotion_that_west_1_missed());
  etcd().faults().unreachable_from = {"west-1"};
  cluster.run_for(3s);
  expect_to_need_west_0();
}

TEST_P(ForgetfulEtcd, ANodeThatOnlySleptWaitsToo) {
  cluster.machine("west-1").pause();
  cluster.run_for(6s);  // Its channels close, so no news waits in them.
  take_a_fresh_backup();
  ASSERT_OK(cluster.promote("west"));
  cluster.machine("west-0").kill();
  cluster.run_for(100ms);
  etcd().roll_back(backup);
  cluster.machine("west-1").resume();
  cluster.run_for(10s);
  expect_to_need_west_0();
}

TEST_P(ForgetfulEtcd, OneNodeIsEnoughAgainOnceEveryNodeHasBeenHeard) {
  take_a_fresh_backup();
  etcd().roll_back(backup);
  cluster.run_for(10s);
  cluster.machine("west-0").kill();
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.fresh_status("west").is_promotable);
  EXPECT_OK(cluster.promote("west"));
}

TEST_P(ForgetfulEtcd, ANodeThatIsGoneForGoodCanBeDoneWithout) {
  take_a_fresh_backup();
  cluster.machine("west-0").kill();
  etcd().roll_back(backup);
  cluster.run_for(10s);
  ASSERT_NO_FATAL_FAILURE(expect_to_need_west_0());
  cluster.console("west").begin_promotion(false, {"west-0"});
  ASSERT_OK(cluster.await_command("west"));
  EXPECT_OK(cluster.read_back("west"));
}

std::string name_of(const testing::TestParamInfo<Loss>& one) {
  if (one.param == Loss::kEmptied) return "Emptied";
  return one.param == Loss::kPutBack ? "PutBack" : "PutBackFresh";
}

INSTANTIATE_TEST_SUITE_P(Etcd, ForgetfulEtcd,
                         testing::Values(Loss::kEmptied, Loss::kPutBack, Loss::kPutBackFresh),
                         name_of);

TEST(OrdinaryFailover, NeedsOneNodeThoughEtcdHasRestartedInTurnAndLostAMember) {
  Cluster cluster{1, kTwoShards};
  fake::Etcd& etcd = cluster.world().etcd("west");
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.network().partition("east", "west");
  cluster.machine("west-0").power_cut();
  cluster.hosts().start("west-1");
  cluster.run_for(6s);
  for (std::size_t member = 0; member < fake::Etcd::kMembers; ++member) {
    etcd.restart(member);
    cluster.run_for(400ms);
  }
  etcd.faults().dead_members = {2};
  cut_power(cluster, "east");
  EXPECT_TRUE(cluster.fresh_status("west").is_promotable);
  EXPECT_OK(cluster.promote("west"));
}

TEST(EmptiedEtcd, UndoesNoDetachOfAShardThatServes) {
  Cluster cluster(1, {.east_nodes = 4, .shards = 4, .mirrors = config::Mirrors::kOff});
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(2s);
  for (const auto& [node, unused] : cluster.config().nodes) {
    if (node != "east-1") cluster.network().partition("east-1", node);
  }
  cluster.machine("west-0").kill();
  ASSERT_OK(cluster.await(
      "two images", [&] { return cluster.fresh_status("west").newest.has_value(); }, 60s));
  admin::Desk desk = cluster.desk();
  ASSERT_OK(admin::detach(desk, {"s1"}, true));
  cluster.machine("west-1").kill();
  cluster.run_for(1s);
  cluster.world().etcd("west").roll_back({});
  cluster.hosts().start("west-0");
  cluster.run_for(30s);
  EXPECT_THAT(desk.look("west").coverage.outside_shards, testing::ElementsAre("s1"));
}

TEST(EmptiedEtcd, LetsNoCrashedHostBeRemovedWithStaleFiles) {
  Cluster cluster(1, Shape{.mirrors = config::Mirrors::kOff});
  ASSERT_OK(cluster.start(kLight));
  cluster.network().partition("east-2", "west");
  cluster.run_for(200ms);
  ASSERT_GT(first_shard_of(cluster, "east-2").journal_used_bytes(), 0);
  cluster.machine("east-2").power_cut();
  cluster.world().etcd("east").roll_back({});
  cluster.run_for(30s);
  config::Config file = cluster.config();
  file.shards.erase("s2");
  file.nodes.erase("east-2");
  cluster.edit(file);
  admin::Desk desk = cluster.desk();
  EXPECT_FALSE(cluster.hosts().reload(desk, {.may_remove = true}));
}

}  // namespace
}  // namespace tidemark::simulator
