// Commits, promotions and the fence.
#include "fake/strand.h"
#include "simulator/tests/scenario.h"
#include "site/coordinator.h"
#include "site/tally.h"

namespace tidemark::simulator {
namespace {

using testing::HasSubstr;

std::uint64_t promoted_cut(Cluster& cluster) {
  return cluster.oracle().epoch().parent_cut().number();
}

TEST(Promotion, TakesTheNodesCommitWhenEtcdHasFallenBack) {
  Cluster cluster;
  ASSERT_OK(cluster.start());
  fake::Etcd& etcd = cluster.world().etcd("west");
  const auto old = etcd.snapshot();
  cluster.run_for(1s);
  cut_power(cluster, "east");
  cluster.run_for(1s);
  const std::uint64_t applied = cluster.oracle().committed_cut();
  etcd.faults().unreachable_from = {"west-0", "west-1"};
  etcd.roll_back(old);
  ASSERT_OK(cluster.promote("west"));
  EXPECT_EQ(promoted_cut(cluster), applied);
}

TEST(Promotion, FindsAnImageAfterEtcdFallsBackAndThePowerFailsAtAnyStep) {
  for (int step = 0; step < 40; ++step) {
    Cluster cluster(step, kOnePair);
    ASSERT_OK(cluster.start({.chain_gap = 10ms, .longest_chain = 2}));
    const auto old = cluster.world().etcd("west").snapshot();
    cluster.machine("west-0").timing().urgent_job = {1ms, 10ms};
    cluster.machine("west-0").timing().background_job = {10us, 10ms};
    cluster.run_for(300ms + step * 7ms);
    cut_power(cluster, "east");
    cut_power(cluster, "west");
    cluster.world().etcd("west").roll_back(old);
    cluster.run_for(100ms);
    cluster.hosts().start("west-0");
    ASSERT_OK(cluster.promote("west")) << "step " << step;
  }
}

TEST(Promotion, WithoutEtcdKeepsACommitThatNoNodeHadStored) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(1100ms);
  const std::uint64_t committed = cluster.oracle().committed_cut();
  cut_power(cluster, "east");
  cut_power(cluster, "west");
  cluster.world().etcd("west").faults().down = true;
  cluster.hosts().start("west-0");
  ASSERT_OK(cluster.promote("west", true));
  EXPECT_GE(promoted_cut(cluster), committed);
}

TEST(Commit, PassesOverAReportThatTheFloorHasVoided) {
  wire::SiteRecord record = wire::first_record("east");
  wire::add_member(record, wire::shard_id("s0"));
  site::proto::Offer late;
  late.set_shard("s0");
  late.add_cuts()->set_number(102);
  late.set_next_cut(103);
  const site::Offers offers{{wire::shard_id("s0"), &late}};
  EXPECT_EQ(site::next_record(record, offers).committed().number(), 102);
  record.set_floor(103);
  EXPECT_EQ(site::next_record(record, offers).committed().number(), 0);
}

TEST(Promotion, AReportedCutStaysWholeThoughItsCommitComesLate) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start());
  fake::EtcdFaults& etcd = cluster.world().etcd("west").faults();
  etcd.latency = {900ms, 900ms};
  for (int burst = 0; burst < 20; ++burst) {
    cluster.traffic().burst(cluster.traffic().client("east", "s0"), 400 * kKiB);
    cluster.run_for(200ms);
  }
  cut_power(cluster, "east");
  etcd = {};
  ASSERT_OK(cluster.promote("west"));
}

TEST(Promotion, KilledAtEachStepWithOneShardsCycleMissingEndsOnOneCut) {
  for (int step = 0; step < 40; ++step) {
    Cluster cluster(step);
    ASSERT_OK(cluster.start(kLight));
    fake::strand(cluster.network(), "east-2", "west");
    cluster.run_for(200ms);
    cut_power(cluster, "east");
    // A promotion also takes a cut that every shard holds, and that is not committed yet.
    const status::SiteStatus before =
        admin::Desk(cluster.console("west").env(), cluster.config(), await_in(cluster.world()), {})
            .look("west");
    const std::uint64_t committed =
        before.complete_cut ? before.complete_cut->number() : before.committed_cut;
    cluster.console("west").begin_promotion();
    cluster.run_for(step * 300us);
    cluster.console("west").interrupt();
    if (step % 2 == 1) cut_power(cluster, "west");
    cluster.run_for(10ms);
    for (const auto& node : cluster.config().nodes_of("west")) cluster.hosts().start(node);
    ASSERT_OK(cluster.promote("west")) << "step " << step;
    EXPECT_EQ(cluster.oracle().epoch().number(), 2);
    EXPECT_EQ(promoted_cut(cluster), committed);
  }
}

TEST(Promotion, IsRefusedWhileAShardHasNoCopy) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  cut_power(cluster, "east");
  cluster.hosts().wipe("west-0");
  cluster.hosts().start("west-0");
  cluster.run_for(1s);
  EXPECT_FALSE(cluster.promote("west"));
  EXPECT_EQ(cluster.oracle().epoch().number(), 1);
  EXPECT_OK(cluster.oracle().verdict());
}

TEST(Promotion, AnOldDiskAtThePromotedSiteNeverServes) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(500ms);
  const auto old = cluster.machine("west-0").disk().snapshot();
  cluster.run_for(1s);
  ASSERT_OK(cluster.promote("west"));
  cluster.hosts().restore("west-0", old);
  cluster.hosts().start("west-0");
  EXPECT_FALSE(cluster.world().run_until(
      [&] { return cluster.hosts().node("west-0")->open("s0.log").has_value(); }, 3s));
}

TEST(Status, ANodeBackWithAnOldDiskIsNotCountedBeforeItHearsOfTheCommit) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start(kLight));
  for (int round = 0; round < 20; ++round) {
    cluster.fresh_status("west");
    cluster.network().partition("west-operator", "west");
    const auto old = cluster.machine("west-1").disk().snapshot();
    cluster.run_for(200ms);
    cluster.network().partition("west-1", "east");
    cluster.network().partition("west-1", "west-0");
    cluster.hosts().restore("west-1", old);
    cluster.hosts().start("west-1");
    cluster.network().heal("west-operator", "west");
    cluster.run_for(1s);
    cluster.network().heal_all();
    ASSERT_OK(cluster.catch_up());
    cluster.traffic().start(kLight);
  }
}

TEST(Promotion, AnswersReadsThatAreUnderWayAtTheDeposedSite) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.machine("east-0").timing().urgent_job = {0ms, 100ms};
  cluster.console("west").begin_promotion();
  Client& client = cluster.traffic().client("east", "s0");
  while (client.is_ready() && cluster.world().now() < 10s) {
    client.read({1, 0, 400 * kKiB});
    cluster.run_for(10ms);
  }
  EXPECT_OK(await_answers(cluster));
}

TEST(Promotion, LetsADeposedNodeThatWasToldToStopEnd) {
  Cluster cluster;
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(2s);
  cluster.world().etcd("east").faults().down = true;
  cluster.hosts().stop("east-1");
  ASSERT_OK(cluster.promote("west"));
  EXPECT_OK(cluster.await("its end", [&] { return !cluster.machine("east-1").is_running(); }));
}

TEST(Promotion, TakesTheCopyThatIsInStepOrNone) {
  Cluster cluster(1, {.east_nodes = 1, .west_nodes = 2, .shards = 1});
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(1s);
  cluster.machine("west-1").kill();
  cluster.run_for(4s);
  const std::uint64_t committed = cluster.oracle().committed_cut();
  cut_power(cluster, "east");
  cluster.machine("west-0").kill();
  cluster.hosts().start("west-1");
  EXPECT_FALSE(cluster.promote("west"));
  ASSERT_EQ(cluster.oracle().epoch().number(), 1);
  cluster.hosts().start("west-0");
  ASSERT_OK(cluster.promote("west"));
  EXPECT_GE(promoted_cut(cluster), committed);
}

TEST(Promotion, OffersAWholeOlderImageWithItsTrueLag) {
  for (const auto leave : {&fake::Machine::kill, &fake::Machine::power_cut}) {
    Cluster cluster(1, kTwoShards);
    ASSERT_OK(cluster.start(kLight));
    cluster.run_for(1s);
    const std::uint64_t shared = cluster.oracle().committed_cut();
    (cluster.machine("west-1").*leave)();
    cluster.run_for(5s);
    cut_power(cluster, "east");
    cluster.machine("west-0").kill();
    cluster.hosts().start("west-1");
    const Status refused = cluster.promote("west");
    ASSERT_FALSE(refused);
    EXPECT_THAT(refused.error().message, HasSubstr("--image whole"));
    cluster.console("west").begin_promotion(false, {}, admin::Image::kWhole);
    ASSERT_OK(cluster.await_command("west"));
    ASSERT_OK(cluster.read_back("west"));
    EXPECT_LE(promoted_cut(cluster), shared);
    cluster.hosts().start_the_dead();
    cluster.run_for(3s);
    ASSERT_OK(cluster.rejoin("east"));
    EXPECT_OK(cluster.catch_up());
  }
}

// promote-fences-what-it-reaches
TEST(Promotion, FencesTheNodesThatOnlyTheCommandReaches) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start(kLight));
  for (const auto& node : cluster.config().nodes_of("west")) {
    cluster.network().partition("east", node);
  }
  cluster.console("west").begin_promotion();
  ASSERT_OK(cluster.await_command("west"));
  for (const auto& node : cluster.config().nodes_of("east")) {
    EXPECT_TRUE(cluster.hosts().node(node)->record().deposed());
  }
}

TEST(Promotion, AHomeNodeThatMissedItDoesNotServeBesideTheOwner) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cut_power(cluster, "east");
  cluster.run_for(1s);
  cluster.machine("west-0").kill();
  ASSERT_OK(cluster.promote("west"));
  cluster.hosts().start("west-0");
  cluster.run_for(3s);
  EXPECT_FALSE(cluster.hosts().node("west-0")->open("s0.log"));
  EXPECT_OK(cluster.read_back("west"));
}

TEST(Rejoin, TakesBackWhatWasShippedButNeverCommitted) {
  Cluster cluster(1, {.east_nodes = 2, .west_nodes = 2, .shards = 2, .data_bytes = 4 * kMiB});
  ASSERT_OK(cluster.start(kLight));
  fake::strand(cluster.network(), "east-1", "west");
  cluster.run_for(500ms);
  cluster.traffic().burst(cluster.traffic().client("east", "s0"), 2 * kMiB);
  cluster.run_for(3s);
  ASSERT_OK(cluster.promote("west"));
  cluster.network().heal_all();
  cluster.run_for(2s);
  ASSERT_OK(cluster.rejoin("east"));
  EXPECT_OK(cluster.catch_up());
}

TEST(Switchover, InterruptedAtEachStepLosesNothing) {
  for (int step = 0; step < 30; ++step) {
    Cluster cluster(step, kTwoShards);
    ASSERT_OK(cluster.start());
    cluster.oracle().expect_handover(true);
    cluster.console("west").begin_switchover();
    cluster.run_for(step * 12ms);
    cluster.console("west").interrupt();
    ASSERT_OK(cluster.switch_over("west")) << "step " << step;
    EXPECT_FALSE(cluster.oracle().began_with_loss(cluster.oracle().epoch()));
    ASSERT_OK(cluster.catch_up());
  }
}

TEST(Switchover, OutlastsAStallOfEtcd) {
  Cluster cluster;
  ASSERT_OK(cluster.start());
  cluster.oracle().expect_handover(true);
  fake::EtcdFaults& faults = cluster.world().etcd("west").faults();
  const fake::Delay usual = std::exchange(faults.latency, {1200ms, 1200ms});
  cluster.world().after(3s, [&] { faults.latency = usual; });
  EXPECT_OK(cluster.switch_over("west"));
}

TEST(Status, ADeposedSiteHasAProblemUntilEveryNodeIsFenced) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start(kLight));
  fake::strand(cluster.network(), "east-1", "west");
  cluster.network().partition("east-1", "east-0");
  ASSERT_OK(cluster.promote("west"));
  const status::SiteStatus& east = cluster.console("east").status();
  ASSERT_OK(cluster.await("a fence", [&] { return east.role == wire::Role::kDeposed; }));
  EXPECT_EQ(east.state, status::State::kFencing);
  EXPECT_THAT(east.problems,
              testing::Contains(HasSubstr(
                  "[old-epoch] east-1: has not heard of epoch 2 yet, and may still take writes")));
  EXPECT_THAT(east.problems, testing::Contains(HasSubstr("s1: no fenced node")));
  EXPECT_FALSE(east.is_wholly_fenced);
  cluster.network().heal_all();
  ASSERT_OK(cluster.await("no problem", [&] { return east.problems.empty(); }));
  EXPECT_TRUE(east.is_wholly_fenced);
}

class Fence : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    cluster.network().partition("east", "west");
    ASSERT_OK(cluster.promote("west"));
    cluster.run_for(1s);
    ASSERT_TRUE(cluster.traffic().client("east", "s0").is_ready());
    cluster.network().heal_all();
    ASSERT_OK(cluster.await("the fence", [&] {
      return cluster.console("east").status().state == status::State::kFenced;
    }));
  }

  Cluster cluster{1, kOnePair};
};

TEST_F(Fence, TheDeposedSiteCannotBePromotedOverTheLiveOne) {
  const Status promoted = cluster.promote("east");
  ASSERT_FALSE(promoted);
  EXPECT_THAT(promoted.error().message, HasSubstr("deposed"));
  EXPECT_OK(cluster.read_back("west"));
}

TEST_F(Fence, HoldsAfterAPowerCutWithNobodyLeftToAsk) {
  const auto unfenced = wire::first_record("east").SerializeAsString();
  cluster.run_for(500ms);
  cut_power(cluster, "east");
  cluster.network().partition("east", "west");
  cluster.run_for(100ms);
  cluster.world().etcd("east").put(site::kRecordKey, unfenced);
  cluster.hosts().start("east-0");
  cluster.run_for(3s);
  EXPECT_FALSE(cluster.traffic().client("east", "s0").is_ready());
}

// The leader holds the only copy of the last commits, and goes away as the other node returns.
TEST(Promotion, ACopyThatMissedCommitsSaysSoBeforeItsSiteHasANewLeader) {
  Cluster cluster(1, {.east_nodes = 1, .west_nodes = 2, .shards = 1});
  ASSERT_OK(cluster.start(kLight));
  const std::string leader = cluster.fresh_status("west").leader;
  const std::string other = leader == "west-0" ? "west-1" : "west-0";
  cluster.machine(other).pause();
  cluster.run_for(6s);
  cluster.machine("east-0").kill();
  cluster.run_for(500ms);
  ASSERT_TRUE(first_shard_of(cluster, leader).is_in_step());
  cluster.machine(leader).pause();
  cluster.machine(other).resume();
  cluster.run_for(50ms);
  EXPECT_EQ(cluster.hosts().node(other)->status({}).leader(), leader);
  EXPECT_FALSE(first_shard_of(cluster, other).is_in_step());
  cluster.machine(leader).resume();
  EXPECT_OK(cluster.await("an image", [&] { return cluster.fresh_status("west").is_promotable; }));
  EXPECT_OK(cluster.promote("west"));
}

}  // namespace
}  // namespace tidemark::simulator
