// A promoted site loses a disk before the other site has rejoined.
#include "restore/restoration.h"
#include "simulator/commands.h"
#include "simulator/tests/scenario.h"

namespace tidemark::restore {
namespace {

using namespace simulator;  // NOLINT(google-build-using-namespace)
using testing::ElementsAre;
using testing::HasSubstr;

constexpr Shape kSplit{.east_nodes = 2, .west_nodes = 2, .shards = 2, .is_split = true};

class SecondCopy : public testing::Test {
 protected:
  void promote(const Shape& shape) {
    cluster.emplace(1, shape);
    ASSERT_OK(cluster->start());
    cluster->run_for(1s);
    cut_power(*cluster, "east");
    ASSERT_OK(cluster->promote("west"));
    cluster->run_for(3s);
  }
  void empty(const std::string& node, Nanos away = 2s) {
    cluster->hosts().wipe(node);
    cluster->run_for(away);
    cluster->hosts().start(node);
    cluster->run_for(2s);
  }
  // Changes nothing.
  Result<Plan> plan(bool without_standby = false) {
    Result<Plan> shown = fail("no plan was shown");
    std::optional<Status> outcome;
    auto confirm = [&](const Plan& made) -> Status {
      shown = made;
      return fail("not confirmed");
    };
    const std::string site = cluster->source();
    const Restoration restoration(cluster->console(site).env(), cluster->config(), site, kMiB,
                                  {confirm, [&](const Status& ended) { outcome = ended; }},
                                  without_standby);
    TRY(cluster->await("a plan", [&] { return outcome.has_value(); }));
    return shown || *outcome ? shown : std::unexpected(outcome->error());
  }
  // The oracle holds it to what its plan said.
  Status restore() {
    Mayhem mayhem(*cluster);
    mayhem.chores.calm_down();
    mayhem.chores.begin([&](Chore& chore) { restore_source(mayhem, chore); });
    std::ignore =
        cluster->await("", [&] { return mayhem.chores.check_all_done().has_value(); }, 60s);
    TRY(cluster->oracle().verdict());
    TRY(mayhem.chores.check_all_done());
    return cluster->read_back(cluster->source());
  }
  // The link is then too slow for it to end.
  void begin_a_long_rejoin() {
    cluster->traffic().burst(cluster->traffic().client("west", "s0"), 2 * kMiB);
    cluster->hosts().start_the_dead();
    cluster->run_for(3s);
    cluster->network().between_sites().bytes_per_second = 20 * kKiB;
    ASSERT_OK(cluster->rejoin("east"));
    cluster->run_for(4s);
    ASSERT_EQ(cluster->oracle().committed_cut(), 0);
  }
  void speed_up_the_link() { cluster->network().between_sites().bytes_per_second = 100 * kMiB; }
  void empty_in_mid_rejoin(const std::string& node) {
    // Or the second copy would ship for the node, and the rejoin would end.
    cluster->world().etcd("east").faults().down = true;
    cluster->hosts().wipe(node);
    speed_up_the_link();  // The command must get its answers across.
    empty(node);
    ASSERT_EQ(cluster->oracle().committed_cut(), 0);
  }
  void end_the_rejoin() {
    cluster->world().etcd("east").faults() = {};
    speed_up_the_link();
    ASSERT_OK(cluster->catch_up());
  }
  void rejoin() {
    cluster->hosts().start_the_dead();
    cluster->run_for(3s);
    ASSERT_OK(cluster->rejoin("east"));
    ASSERT_OK(cluster->catch_up());
  }

  std::optional<Cluster> cluster;
};

// feed-the-second-copies
TEST_F(SecondCopy, AMirroredShardLosesNothing) {
  promote({.east_nodes = 3, .west_nodes = 3, .shards = 3, .is_split = true});
  empty("west-0");
  const auto planned = plan();
  ASSERT_OK(planned);
  EXPECT_FALSE(planned->loses_writes());
  ASSERT_OK(restore());
  rejoin();
}

// keep-the-last-commit-in-view
TEST_F(SecondCopy, ASplitDatabaseGoesBackWholeThoughTheDiskHeldItsOtherHalfsCopy) {
  promote(kSplit);
  cluster->hosts().wipe("west-0");
  cluster->run_for(500ms);
  cluster->traffic().burst(cluster->traffic().client("west", "s1"), 3 * kMiB);
  empty("west-0");
  const auto planned = plan();
  ASSERT_OK(planned);
  EXPECT_FALSE(planned->withholds());
  EXPECT_THAT(planned->databases, ElementsAre("s0", "s1"));
  EXPECT_LT(planned->shards.front().last_lag.value(), 1s);
  ASSERT_OK(restore());
  rejoin();
}

TEST_F(SecondCopy, ASplitDatabaseGoesBackThoughNoWriteMovesTheApplier) {
  cluster.emplace(1, kSplit);
  ASSERT_OK(cluster->start(kLight));
  cut_power(*cluster, "east");
  ASSERT_OK(cluster->promote("west"));
  cluster->run_for(1s);
  cluster->traffic().stop();
  empty("west-0");
  EXPECT_OK(restore());
}

TEST_F(SecondCopy, ASplitDatabaseIsWithheldIfNobodyHasItsOtherHalfAtTheCut) {
  promote(kSplit);
  cluster->hosts().wipe("west-0");
  cluster->hosts().start("west-1");
  empty("west-0", 7s);
  const auto planned = plan();
  ASSERT_OK(planned);
  EXPECT_THAT(planned->shards.front().withheld, ElementsAre("s0.data", "s0.log"));
  EXPECT_THAT(planned->databases, ElementsAre());
}

TEST_F(SecondCopy, IsWaitedForWhileItStoresTheNewsOfItsLastCommit) {
  // An idle site commits four times a second, so one of these falls just after a commit.
  for (const Nanos served : {1000ms, 1125ms}) {
    cluster.emplace(1, Shape{.east_nodes = 2, .shards = 2, .mirrors = config::Mirrors::kOff});
    ASSERT_OK(cluster->start(kLight));
    cluster->run_for(1s);
    cluster->machine("east-1").power_cut();
    cluster->run_for(7s);
    cut_power(*cluster, "east");
    cluster->traffic().stop();
    cluster->oracle().expect_handover(true);
    cluster->console("west").begin_promotion(false, {}, admin::Image::kNewest);
    ASSERT_OK(cluster->await_command("west"));
    cluster->run_for(served);
    cluster->machine("west-0").timing().disk = 6s;
    empty("west-1", 0s);
    const auto planned = plan(true);
    ASSERT_OK(planned);
    const ShardPlan& lost = planned->shards.front();
    EXPECT_THAT(lost.withheld, ElementsAre("s1.data", "s1.log"));
    EXPECT_EQ(lost.point.cut().number(), lost.described.newest().number());
    EXPECT_EQ(lost.point.cut().number(), lost.described.image_cut().number());
  }
}

TEST_F(SecondCopy, OthersStayCurrentWhileANodeIsAway) {
  cluster.emplace(1, Shape{.east_nodes = 3, .west_nodes = 3, .shards = 3});
  ASSERT_OK(cluster->start());
  cluster->run_for(1s);
  cut_power(*cluster, "east");
  cluster->machine("west-2").kill();
  ASSERT_OK(cluster->promote("west"));
  cluster->run_for(5s);
  const admin::proto::ShardStatus shard = first_shard_of(*cluster, "west-0");
  ASSERT_TRUE(shard.has_second_copy_lag_ns());
  EXPECT_LT(Nanos{shard.second_copy_lag_ns()}, 1s);
  EXPECT_FALSE(cluster->fresh_status("west").second_copy_lag);
  cluster->hosts().start("west-2");
  EXPECT_OK(cluster->await("every copy to follow", [&] {
    return cluster->fresh_status("west").second_copy_lag.value_or(1s) < 200ms;
  }));
}

TEST_F(SecondCopy, ADiskThatIsLostDuringAPromotionWithoutEtcdIsRebuiltAsPromoted) {
  cluster.emplace(1, kTwoShards);
  ASSERT_OK(cluster->start(kLight));
  ASSERT_OK(cluster->catch_up());
  cut_power(*cluster, "east");
  fake::Etcd& etcd = cluster->world().etcd("west");
  etcd.faults().down = true;
  cluster->console("west").begin_promotion(true);
  ASSERT_TRUE(cluster->world().run_until(
      [&] { return cluster->hosts().node("west-1")->record().epoch().number() == 2; }, 10s));
  cluster->hosts().wipe("west-0");
  etcd.wipe();
  etcd.faults() = {};
  empty("west-0");
  ASSERT_OK(restore());
  rejoin();
}

TEST_F(SecondCopy, TheLostDiskDoesNotServeIfItTurnsUp) {
  promote(kTwoShards);
  cluster->machine("west-0").kill();
  const auto lost = cluster->machine("west-0").disk().snapshot();
  empty("west-0");
  ASSERT_OK(restore());
  cluster->machine("west-1").kill();
  cluster->hosts().restore("west-0", lost);
  cluster->hosts().start("west-0");
  EXPECT_FALSE(cluster->world().run_until(
      [&] { return cluster->hosts().node("west-0")->open("s0.log").has_value(); }, 8s));
}

// fence-the-lost-disk
TEST_F(SecondCopy, TheLostDiskDoesNotServeThoughOnlyEtcdKnowsOfItsRestore) {
  promote(kTwoShards);
  cluster->machine("west-0").kill();
  const auto lost = cluster->machine("west-0").disk().snapshot();
  empty("west-0");
  const fake::Etcd& etcd = cluster->world().etcd("west");
  const env::Revision before = etcd.get(mirror::key_of("s0")).revision;
  {
    const Restoration restoration(cluster->console("west").env(), cluster->config(), "west", kKiB,
                                  {[](const Plan&) { return Status{}; }, [](const Status&) {}});
    ASSERT_TRUE(cluster->world().run_until(
        [&] { return etcd.get(mirror::key_of("s0")).revision != before; }, 20s));
  }
  cluster->machine("west-1").kill();
  cluster->hosts().restore("west-0", lost);
  cluster->hosts().start("west-0");
  ASSERT_OK(cluster->confirm("west"));
  EXPECT_FALSE(cluster->world().run_until(
      [&] { return cluster->hosts().node("west-0")->open("s0.log").has_value(); }, 8s));
  cluster->hosts().start("west-1");
  ASSERT_OK(restore());
  rejoin();
}

TEST_F(SecondCopy, NothingIsLostThoughTheLeaderStoodInForTheOwner) {
  for (const char* shard : {"s0", "s1", "s2"}) {
    promote({.east_nodes = 3, .west_nodes = 3, .shards = 3});
    const std::string owner = cluster->fresh_status("west").node_of_shard.at(shard);
    cluster->hosts().stop(owner);
    ASSERT_OK(cluster->await("a stand-in", [&] {
      return std::ranges::any_of(cluster->console("west").answers().nodes, [](const auto& node) {
        return std::ranges::any_of(node.second.shards(), &admin::proto::ShardStatus::is_stand_in);
      });
    }));
    cluster->run_for(2s);
    empty(owner);
    const auto planned = plan();
    ASSERT_OK(planned);
    EXPECT_FALSE(planned->loses_writes());
    EXPECT_OK(restore());
  }
}

TEST_F(SecondCopy, AnOwnerThatServesOrIsSilentKeepsItsShard) {
  promote(kTwoShards);
  EXPECT_FALSE(plan(true));
  cluster->machine("west-0").kill();
  EXPECT_FALSE(plan(true));
  cluster->console("west").begin_promotion(false, {"west-0"});
  EXPECT_FALSE(cluster->await_command("west"));
  EXPECT_FALSE(cluster->hosts().node("west-1")->open("s0.log"));
  cluster->hosts().start("west-0");
  EXPECT_OK(cluster->read_back("west"));
}

// feed-the-second-copies-through-the-rejoin
TEST_F(SecondCopy, AMirroredShardLosesNothingInMidRejoin) {
  promote({.east_nodes = 3, .west_nodes = 3, .shards = 3, .is_split = true});
  ASSERT_NO_FATAL_FAILURE(begin_a_long_rejoin());
  empty_in_mid_rejoin("west-0");
  const auto planned = plan();
  ASSERT_OK(planned);
  EXPECT_FALSE(planned->loses_writes());
  ASSERT_OK(restore());
  end_the_rejoin();
}

TEST_F(SecondCopy, ASplitDatabaseGoesBackWholeByUnderASecondInMidRejoin) {
  promote(kSplit);
  ASSERT_NO_FATAL_FAILURE(begin_a_long_rejoin());
  EXPECT_LT(cluster->fresh_status("west").second_copy_lag.value_or(1s), 1s);
  empty_in_mid_rejoin("west-0");
  const auto planned = plan();
  ASSERT_OK(planned);
  EXPECT_FALSE(planned->withholds());
  EXPECT_THAT(planned->databases, ElementsAre("s0", "s1"));
  EXPECT_LT(planned->shards.front().last_lag.value(), 1s);
  ASSERT_OK(restore());
  end_the_rejoin();
}

TEST_F(SecondCopy, FollowsOnAfterEitherNodeRestartsInMidRejoinAndRestsOnceThatEnds) {
  promote(kTwoShards);
  ASSERT_NO_FATAL_FAILURE(begin_a_long_rejoin());
  cluster->traffic().start(kLight);
  for (const char* node : {"west-0", "west-1"}) {
    cluster->machine(node).power_cut();
    cluster->run_for(2s);
    cluster->hosts().start(node);
    ASSERT_OK(cluster->await("the copies to follow", [&] {
      return cluster->fresh_status("west").second_copy_lag.value_or(1s) < 500ms;
    }));
  }
  ASSERT_NO_FATAL_FAILURE(end_the_rejoin());
  cluster->run_for(1s);
  EXPECT_FALSE(cluster->fresh_status("west").second_copy_lag);
  EXPECT_TRUE(cluster->hosts().node("west-0")->record().is_protected());
}

TEST_F(SecondCopy, OneThatTheJournalHasPassedInMidRejoinHoldsUpNoWriteAndCatchesUp) {
  promote(kTwoShards);
  ASSERT_NO_FATAL_FAILURE(begin_a_long_rejoin());
  cluster->machine("west-1").kill();
  cluster->traffic().burst(cluster->traffic().client("west", "s0"), 3 * kMiB);
  cluster->run_for(3s);
  EXPECT_THAT(first_shard_of(*cluster, "west-0").exposure(), HasSubstr("no current second copy"));
  cluster->hosts().start("west-1");
  cluster->run_for(8s);
  EXPECT_THAT(first_shard_of(*cluster, "west-0").exposure(),
              testing::Not(HasSubstr("second copy")));
  empty_in_mid_rejoin("west-0");
  const auto planned = plan();
  ASSERT_OK(planned);
  EXPECT_LT(planned->shards.front().last_lag.value(), 1s);
  ASSERT_OK(restore());
  end_the_rejoin();
}

TEST_F(SecondCopy, OneOnANewDiskIsFilledInMidRejoin) {
  promote({.east_nodes = 3, .west_nodes = 3, .shards = 3});
  ASSERT_NO_FATAL_FAILURE(begin_a_long_rejoin());
  cluster->machine("west-1").kill();
  ASSERT_OK(cluster->machine("west-1").disk().remove(folder_of("s0")));
  cluster->hosts().start("west-1");
  cluster->run_for(10s);
  empty_in_mid_rejoin("west-0");
  const auto planned = plan();
  ASSERT_OK(planned);
  EXPECT_FALSE(planned->loses_writes());
  ASSERT_OK(restore());
  end_the_rejoin();
}

// a-silent-second-copy-may-hold-an-image
TEST_F(SecondCopy, IsWaitedForInMidRejoinWhileItsNodeIsDown) {
  promote(kTwoShards);
  ASSERT_NO_FATAL_FAILURE(begin_a_long_rejoin());
  cluster->machine("west-1").kill();
  empty_in_mid_rejoin("west-0");
  for (const bool without_standby : {false, true}) {
    const auto refused = plan(without_standby);
    ASSERT_FALSE(refused);
    EXPECT_THAT(refused.error().message, HasSubstr("a silent copy of s0"));
  }
  cluster->hosts().start("west-1");
  cluster->run_for(2s);
  EXPECT_EQ(plan().value().shards.front().copy, "west-1");
  ASSERT_OK(restore());
  end_the_rejoin();
}

TEST_F(SecondCopy, IsWaitedForInMidRejoinWhileItIsStopped) {
  promote(kTwoShards);
  ASSERT_NO_FATAL_FAILURE(begin_a_long_rejoin());
  cluster->machine("west-1").disk().faults().write_error_chance = 1;
  cluster->run_for(2s);
  cluster->machine("west-1").disk().faults() = {};
  empty_in_mid_rejoin("west-0");
  const auto refused = plan();
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message,
              HasSubstr("west-1 runs, but its second copy of s0 is stopped"));
  EXPECT_THAT(cluster->fresh_status("west").problems,
              testing::Contains(HasSubstr("west-1: its second copy of s0 is stopped")));
}

TEST_F(SecondCopy, ThatIsEmptyLeavesTheDeposedSitesImageInMidRejoin) {
  promote(kTwoShards);
  ASSERT_NO_FATAL_FAILURE(begin_a_long_rejoin());
  cluster->hosts().wipe("west-0");
  empty_in_mid_rejoin("west-1");
  cluster->hosts().start("west-0");
  cluster->run_for(5s);
  const auto planned = plan();
  ASSERT_OK(planned);
  EXPECT_TRUE(planned->shards.front().is_from_before_rejoin);
}

// The east's journal is shorter than the west's, which the west's second copy had followed.
TEST_F(SecondCopy, AMirroredShardLosesNothingInTheRejoinAfterASecondFailover) {
  promote({.east_nodes = 3, .west_nodes = 3, .shards = 3});
  cluster->traffic().stop();
  for (int burst = 0; burst < 8; ++burst) {
    cluster->traffic().burst(cluster->traffic().client("west", "s0"), 2 * kMiB);
    cluster->run_for(2s);
  }
  rejoin();
  cut_power(*cluster, "west");
  ASSERT_OK(cluster->promote("east"));
  cluster->run_for(5s);
  empty("east-0");
  cluster->hosts().start_the_dead();
  cluster->run_for(3s);
  ASSERT_OK(cluster->rejoin("west"));
  cluster->run_for(2s);
  const auto planned = plan();
  ASSERT_OK(planned);
  EXPECT_FALSE(planned->loses_writes()) << planned->shards.front().loses_because;
  ASSERT_OK(restore());
  end_the_rejoin();
}

// take-the-later-of-the-two-sites
TEST_F(SecondCopy, ComesBeforeTheStandbysFirstCutIfItIsLater) {
  Shape shape = kSplit;
  shape.west_nodes = shape.east_nodes = shape.shards = 3;
  shape.mirrors = config::Mirrors::kOff;
  promote(shape);
  cluster->hosts().start_the_dead();
  cluster->run_for(3s);
  cluster->console("east").begin_rejoin();
  ASSERT_TRUE(
      cluster->world().run_until([&] { return cluster->oracle().committed_cut() != 0; }, 30s));
  cluster->network().partition("east", "west");
  cluster->run_for(10s);
  empty("west-0");
  cluster->network().heal_all();
  cluster->run_for(3s);
  const auto planned = plan();
  ASSERT_OK(planned);
  for (const ShardPlan& shard : planned->shards) EXPECT_TRUE(shard.is_second_copy) << shard.shard;
  EXPECT_LT(planned->shards.front().last_lag.value(), 1s);
}

// a-copy-speaks-only-of-its-epoch
TEST_F(SecondCopy, ComesBeforeAStandbysDiskOfAnEarlierEpoch) {
  cluster.emplace(1, kTwoShards);
  ASSERT_OK(cluster->start());
  ASSERT_OK(cluster->catch_up());
  const auto old = cluster->machine("west-0").disk().snapshot();
  ASSERT_OK(cluster->switch_over("west"));
  ASSERT_OK(cluster->catch_up());
  cut_power(*cluster, "west");
  ASSERT_OK(cluster->promote("east"));
  cluster->traffic().start(kLight);
  cluster->run_for(3s);
  empty("east-0");
  for (const char* node : {"east-0", "east-1"}) cluster->network().partition(node, "west-0");
  cluster->world().etcd("west").faults().down = true;
  cluster->hosts().restore("west-0", old);
  cluster->hosts().start("west-0");
  cluster->run_for(1s);
  const auto planned = plan();
  ASSERT_OK(planned);
  EXPECT_EQ(planned->shards.front().copy, "east-1");
}

// keep-changes-for-the-rejoin
TEST_F(SecondCopy, TheRejoinStillListsWhatChanged) {
  promote(kTwoShards);
  cluster->traffic().burst(cluster->traffic().client("west", "s0"), 3 * kMiB);
  cluster->run_for(3s);
  cluster->hosts().start("west-0");
  cluster->run_for(8s);
  rejoin();
  EXPECT_NE(cluster->machine("east-0").disk().peek(folder_of("s0") + "/salvage/epoch-1/.listed"),
            nullptr);
}

// a-standby-comes-before-a-second-copy
TEST_F(SecondCopy, IsNotUsedOnceTheStandbyHasACut) {
  promote(kTwoShards);
  rejoin();
  empty("west-0");
  const auto planned = plan(true);
  ASSERT_OK(planned);
  EXPECT_FALSE(planned->shards.front().is_second_copy);
}

// a-silent-standby-may-hold-a-later-image
TEST_F(SecondCopy, IsNotUsedUnaskedWhileTheStandbyIsSilent) {
  promote(kTwoShards);
  rejoin();
  cut_power(*cluster, "east");
  empty("west-0");
  const auto refused = plan();
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("--without-standby"));
  const auto planned = plan(true);
  ASSERT_OK(planned);
  EXPECT_EQ(planned->shards.front().copy, "west-1");
}

}  // namespace
}  // namespace tidemark::restore
