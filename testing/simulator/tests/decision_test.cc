// Promotions and switchovers that are interrupted as they decide, and run again among other nodes.
#include "env/wrapped_etcd.h"
#include "simulator/tests/scenario.h"
#include "site/stored_record.h"

namespace tidemark::simulator {
namespace {

using testing::HasSubstr;

constexpr Shape kThreeStandbys{.east_nodes = 1, .west_nodes = 3, .shards = 3};

std::string error_of(const Status& status) { return status ? "" : status.error().message; }

std::uint64_t epoch_of(Cluster& cluster, const std::string& node) {
  return cluster.hosts().node(node)->record().epoch().number();
}

void set_etcd_down(Cluster& cluster, bool is_down) {
  cluster.world().etcd("west").faults().down = is_down;
}

Status lose_the_east(Cluster& cluster) {
  TRY(cluster.start(kLight));
  TRY(cluster.catch_up());
  cut_power(cluster, "east");
  cluster.run_for(1s);
  return {};
}

// west-0 takes writes in epoch 2 and dies, and no other node's disk has that epoch.
Status promote_only_west_0(Cluster& cluster, bool without_etcd) {
  set_etcd_down(cluster, without_etcd);
  cluster.console("west").begin_promotion(without_etcd);
  cluster.world().run_until(
      [&] { return epoch_of(cluster, "west-0") == 2 || epoch_of(cluster, "west-1") == 2; }, 10s);
  cluster.machine("west-1").power_cut();
  cluster.traffic().start(kLight);
  TRY(cluster.await("s0", [&] { return cluster.traffic().client("west", "s0").is_ready(); }));
  cluster.run_for(1s);
  cluster.machine("west-0").kill();
  cluster.run_for(100ms);
  return {};
}

struct TwoRuns {
  bool first_is_without_etcd = false;
  bool second_is_without_etcd = false;
};

class RunAgain : public testing::TestWithParam<TwoRuns> {
 protected:
  void expect_one_decision(Cluster& cluster) const {
    ASSERT_OK(promote_only_west_0(cluster, GetParam().first_is_without_etcd));
    set_etcd_down(cluster, GetParam().second_is_without_etcd);
    for (const auto& node : cluster.config().nodes_of("west")) {
      if (node != "west-0") cluster.hosts().start(node);
    }
    cluster.run_for(1s);
    ASSERT_EQ(epoch_of(cluster, "west-1"), 1);
    const Status second = cluster.promote("west", GetParam().second_is_without_etcd);
    EXPECT_THAT(error_of(second), HasSubstr("--without-node NAME\n  west-0"));

    set_etcd_down(cluster, false);
    cluster.hosts().start("west-0");
    cluster.run_for(100ms);
    EXPECT_OK(cluster.promote("west"));
  }
};

TEST_P(RunAgain, OnTheOtherOfTwoNodesDoesNotDecideTwice) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(lose_the_east(cluster));
  expect_one_decision(cluster);
}

TEST_P(RunAgain, OnAnotherTwoOfThreeNodesDoesNotDecideTwice) {
  Cluster cluster(1, kThreeStandbys);
  ASSERT_OK(lose_the_east(cluster));
  cluster.machine("west-2").kill();
  expect_one_decision(cluster);
}

INSTANTIATE_TEST_SUITE_P(Etcd, RunAgain,
                         testing::Values(TwoRuns{true, true}, TwoRuns{true, false},
                                         TwoRuns{false, true}));

TEST(Decision, WithoutEtcdDoesNotRestOnTheNodeThatMissedThePromotion) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(lose_the_east(cluster));
  cluster.machine("west-1").kill();
  ASSERT_OK(cluster.promote("west"));
  cluster.machine("west-0").kill();
  set_etcd_down(cluster, true);
  cluster.hosts().start("west-1");
  EXPECT_THAT(error_of(cluster.promote("west", true)), HasSubstr("--without-node NAME\n  west-0"));
  EXPECT_EQ(epoch_of(cluster, "west-1"), 1);
}

TEST(Decision, WithoutEtcdNeedsOnlyTwoOfThreeNodes) {
  Cluster cluster(1, kThreeStandbys);
  ASSERT_OK(lose_the_east(cluster));
  cluster.machine("west-0").kill();
  set_etcd_down(cluster, true);
  EXPECT_OK(cluster.promote("west", true));
}

TEST(Decision, ANodeThatWasGivenUpStopsServingWhenItReturns) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(lose_the_east(cluster));
  cluster.machine("west-1").kill();
  ASSERT_OK(cluster.promote("west"));
  ASSERT_OK(await_answers(cluster));
  cluster.machine("west-0").kill();
  set_etcd_down(cluster, true);
  cluster.hosts().start("west-1");
  cluster.run_for(1s);
  cluster.console("west").begin_promotion(true, {"west-0"});
  ASSERT_OK(cluster.await_command("west"));

  cluster.world().etcd("west").wipe();
  set_etcd_down(cluster, false);
  cluster.run_for(3s);
  cluster.hosts().start("west-0");
  cluster.run_for(3s);
  EXPECT_FALSE(cluster.hosts().node("west-0")->open("s0.log"));
  EXPECT_TRUE(cluster.hosts().node("west-1")->open("s0.log"));
}

// Keeps a command's swap on its way to etcd until it is released.
class SlowSwap : public env::WrappedEtcd {
 public:
  explicit SlowSwap(env::Env env) : WrappedEtcd(env.etcd), env_(env) {}

  env::Env env() { return {env_.clock, env_.loop, env_.disk, env_.network, *this, env_.log}; }
  bool is_held() const { return static_cast<bool>(release_); }
  void release() { release_(); }

  void compare_and_swap(const std::string& key, env::Revision expected, Bytes value,
                        Callback<Result<std::optional<env::Revision>>> /*done*/) override {
    release_ = [this, key, expected, value = std::move(value)] {
      env_.etcd.compare_and_swap(key, expected, value, [](const auto&) {});
    };
  }

 private:
  env::Env env_;
  Callback<> release_;
};

class InterruptedSwitchover : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    cluster.oracle().expect_handover(true);
    admin::Switchover switchover(swap.env(), cluster.config(), "west", "the test",
                                 {[](const std::string&) {}, [](const Status&) {}});
    switchover.run();
    ASSERT_OK(cluster.await("the swap", [&] { return swap.is_held(); }));
  }

  Status cancel() {
    cluster.console("west").begin_switchover(true);
    return cluster.await_command("west");
  }

  Cluster cluster{1, kTwoShards};
  SlowSwap swap{cluster.console("west").env()};
};

TEST_F(InterruptedSwitchover, ItsSwapCannotLandAfterACancel) {
  ASSERT_OK(cancel());
  ASSERT_OK(cluster.read_back("east"));
  cluster.run_for(500ms);
  swap.release();
  cluster.run_for(2s);
  EXPECT_EQ(cluster.oracle().epoch().number(), 1);
  EXPECT_OK(cluster.switch_over("west"));
}

TEST_F(InterruptedSwitchover, DoesNotBindAPromotionAfterLaterCommits) {
  ASSERT_OK(cancel());
  cluster.run_for(12s);
  ASSERT_OK(cluster.catch_up());
  const std::uint64_t committed = cluster.oracle().committed_cut();
  cut_power(cluster, "east");
  cluster.machine("west-0").kill();
  ASSERT_OK(cluster.promote("west"));
  EXPECT_GE(cluster.oracle().epoch().parent_cut().number(), committed);
}

TEST_F(InterruptedSwitchover, IsNotCancelledOnARecordThatCannotBeRead) {
  fake::Etcd& etcd = cluster.world().etcd("west");
  auto damaged = etcd.snapshot();
  // At a revision of its own, as a promotion's would be. The leader knows what the last one held.
  damaged.entries.at(site::kRecordKey) = {"\xff", env::Revision{++damaged.revision}};
  etcd.roll_back(damaged);
  EXPECT_THAT(error_of(cancel()), HasSubstr("may have been promoted"));
  EXPECT_FALSE(cluster.fresh_status("east").is_serving);
  EXPECT_EQ(etcd.get(site::kRecordKey).value, "\xff");
}

TEST(Switchover, ThatCannotBeCalledOffSaysWhyItFailed) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  std::optional<Status> outcome;
  auto on_step = [&](const std::string& step) {
    if (step.starts_with("Stopping writes")) set_etcd_down(cluster, true);
  };
  cluster.oracle().expect_handover(true);
  admin::Switchover switchover(cluster.console("west").env(), cluster.config(), "west", "the test",
                               {on_step, [&](Status status) { outcome = std::move(status); }});
  switchover.run();
  ASSERT_OK(cluster.await("its end", [&] { return outcome.has_value(); }));
  const std::string error = error_of(*outcome);
  EXPECT_THAT(error, HasSubstr("were not committed in time"));
  EXPECT_THAT(error, HasSubstr("--cancel --yes"));
}

TEST(Switchover, StopsNoWritesWhileTheStandbyWaitsForDiskSpace) {
  Cluster cluster(1, with_data_bytes(kOnePair, 16 * kMiB));
  ASSERT_OK(cluster.start(kLight));
  fake::Disk& disk = cluster.machine("west-0").disk();
  disk.faults().capacity = disk.bytes_used();
  ASSERT_OK(cluster.await(
      "a full disk", [&] { return first_shard_of(cluster, "west-0").space_wanted_bytes() > 0; }));
  ASSERT_EQ(cluster.fresh_status("west").state, status::State::kStreaming);
  std::vector<std::string> steps;
  std::optional<Status> outcome;
  cluster.oracle().expect_handover(true);
  admin::Switchover switchover(cluster.console("west").env(), cluster.config(), "west", "the test",
                               {[&](const std::string& step) { steps.push_back(step); },
                                [&](Status status) { outcome = std::move(status); }});
  switchover.run();
  cluster.run_for(3s);
  ASSERT_FALSE(steps.empty());
  EXPECT_THAT(steps, testing::Each(HasSubstr("the disk is full")));
  disk.faults() = {};
  ASSERT_OK(cluster.await("its end", [&] { return outcome.has_value(); }));
  EXPECT_OK(*outcome);
}

TEST(Switchover, ThatOneNodeRefusesLetsTheOthersWriteAgain) {
  Cluster cluster(1, {.east_nodes = 3, .west_nodes = 1, .shards = 2});
  ASSERT_OK(cluster.start(kLight));
  config::Config unreplicated = cluster.config();
  unreplicated.replicate = false;
  cluster.hosts().give_own_file("east-2", unreplicated);
  cluster.hosts().start("east-2");
  cluster.run_for(3s);
  EXPECT_THAT(error_of(cluster.switch_over("west")), HasSubstr("east-2 refuses"));
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.fresh_status("east").is_serving);
}

TEST(Switchover, IgnoresTheOldWritesOfANodeThatSleptThroughAnEpoch) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start(kLight));
  cluster.machine("east-0").kill();
  ASSERT_OK(cluster.promote("west"));
  cluster.run_for(1s);
  ASSERT_OK(cluster.rejoin("east"));
  ASSERT_OK(cluster.switch_over("east"));
  cluster.hosts().start("east-0");
  cluster.run_for(3s);
  ASSERT_OK(cluster.switch_over("west"));
  EXPECT_OK(cluster.catch_up());
}

TEST(Status, SaysWhyAShardDoesNotServeWhileItsStandInLingers) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  status::Answers answers{.highest = cluster.hosts().node("east-0")->record()};
  for (const char* node : {"east-0", "east-1"}) {
    answers.nodes[node] = cluster.hosts().node(node)->status({});
  }
  admin::proto::ShardStatus& returned = *answers.nodes["east-1"].mutable_shards(0);
  admin::proto::ShardStatus& stand_in = *answers.nodes["east-0"].add_shards() = returned;
  stand_in.set_is_absent(true);
  stand_in.set_is_stand_in(true);
  stand_in.set_phase(admin::proto::ShardStatus::RECEIVING);
  returned.set_is_connected(false);
  const status::SiteStatus status = status::summarize(cluster.config(), "east", answers);
  EXPECT_FALSE(status.is_serving);
  EXPECT_THAT(status.problems, testing::Contains(HasSubstr("s1: its node is back")));
}

TEST(Status, AnOldDiskIsNotCalledPromotableWhileEtcdIsDown) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(500ms);
  const auto old = cluster.machine("west-0").disk().snapshot();
  cluster.run_for(1s);
  cut_power(cluster, "east");
  set_etcd_down(cluster, true);
  cluster.hosts().restore("west-0", old);
  cluster.hosts().start("west-0");
  cluster.run_for(2s);
  // The console remembers the later commit, as a command that starts now cannot.
  status::Survey survey(cluster.console("west").env(), cluster.config(), "west");
  status::SiteStatus status;
  survey.ask_afresh(
      [&](const auto& answers) { status = summarize(cluster.config(), "west", answers); });
  cluster.run_for(1s);
  EXPECT_TRUE(status.has_image);
  EXPECT_FALSE(status.is_promotable);
  EXPECT_THAT(status.problems, testing::Contains(HasSubstr("may be an old one")));
}

}  // namespace
}  // namespace tidemark::simulator
