// An etcd that was emptied or put back is no proof that its site was never promoted.
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

using testing::HasSubstr;

enum class Loss { kEmptied, kPutBack };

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

  fake::Etcd& etcd() { return cluster.world().etcd("west"); }
  void forget_a_promotion_that_west_1_missed() {
    cluster.machine("west-1").kill();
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

// a-refilled-etcd-proves-nothing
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

TEST_P(ForgetfulEtcd, OneNodeIsEnoughAgainOnceEveryNodeHasBeenHeard) {
  etcd().roll_back(backup);
  cluster.run_for(10s);
  cluster.machine("west-0").kill();
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.fresh_status("west").is_promotable);
  EXPECT_OK(cluster.promote("west"));
}

TEST_P(ForgetfulEtcd, ANodeThatIsGoneForGoodCanBeDoneWithout) {
  cluster.machine("west-0").kill();
  etcd().roll_back(backup);
  cluster.run_for(10s);
  ASSERT_NO_FATAL_FAILURE(expect_to_need_west_0());
  cluster.console("west").begin_promotion(false, {"west-0"});
  ASSERT_OK(cluster.await_command("west"));
  EXPECT_OK(cluster.read_back("west"));
}

INSTANTIATE_TEST_SUITE_P(Etcd, ForgetfulEtcd, testing::Values(Loss::kEmptied, Loss::kPutBack),
                         [](const auto& one) {
                           return one.param == Loss::kEmptied ? "Emptied" : "PutBack";
                         });

}  // namespace
}  // namespace tidemark::simulator
