// Handovers at a promoted site, with no other site in sight. A comment names the rules that a test
// holds.
#include "node/tests/handover_rig.h"
#include "simulator/commands.h"
#include "simulator/way_back.h"
#include "site/stored_record.h"

namespace tidemark::node {
namespace {

using mirror::ShardKey;
using testing::HasSubstr;

constexpr Nanos kPromisedReturn = 6s;
constexpr simulator::Shape kThreeHosts{
    .east_nodes = 1, .west_nodes = 3, .shards = 3, .source_copies = 2, .move_after = 5s};

std::string host(int index) { return fmt::format("west-{}", index % 3); }
std::string shard(int index) { return fmt::format("s{}", index % 3); }

simulator::Shape with(void (*change)(simulator::Shape&)) {
  simulator::Shape shape = kThreeHosts;
  change(shape);
  return shape;
}

// Shard sN is served by west-N, and has its second copy on the next node.
class Promoted : public HandoverRig {
 public:
  explicit Promoted(const simulator::Shape& shape = kThreeHosts, std::uint64_t seed = 1)
      : HandoverRig(seed, shape) {}

  Status fail_over(simulator::Load load = simulator::kLight) {
    TRY(Cluster::start(load));
    run_for(2s);
    simulator::cut_power(*this, "east");
    TRY(promote("west"));
    return await_movable();
  }

  fake::Etcd& own_etcd() { return world().etcd("west"); }
  std::uint64_t last_commit() {
    return wire::parse_record(own_etcd().get(site::kRecordKey).value)->committed().number();
  }
  Status await_commits() {
    const std::uint64_t before = last_commit();
    return await("commits among the second copies", [&] { return last_commit() > before + 40; });
  }

  Status begin_rejoin() {
    hosts().start_the_dead();
    run_for(3s);
    return rejoin("east");
  }

  // The other site keeps what it had lost, and gets every write.
  Status rejoin_and_fail_back() {
    TRY(begin_rejoin());
    TRY(catch_up());
    TRY(simulator::check_set_aside(*this));
    simulator::cut_power(*this, "west");
    return promote("east");
  }

  // The oracle holds it to what its plan said.
  Status restore() {
    simulator::Mayhem mayhem(*this);
    mayhem.chores.calm_down();
    mayhem.chores.begin([&](simulator::Chore& chore) { restore_source(mayhem, chore); });
    TRY(await("the restore", [&] { return mayhem.chores.check_all_done().has_value(); }, 60s));
    return {};
  }
};

TEST(HandoverBeforeTheRejoin, TakesNoLongerHoweverAHostGoes) {
  for (const bool is_silent : {false, true}) {
    for (const bool leads : {false, true}) {
      SCOPED_TRACE(fmt::format("silent: {}, leads: {}", is_silent, leads));
      Promoted rig;
      ASSERT_OK(rig.fail_over({}));
      const int lost = rig.own_etcd().get("leader").value.back() - '0' + (leads ? 0 : 1);
      is_silent ? rig.machine(host(lost)).pause() : rig.machine(host(lost)).kill();
      ASSERT_OK(rig.await_serving(host(lost + 1), shard(lost), kPromisedReturn));
      ASSERT_OK(rig.await_commits());
      rig.machine(host(lost)).resume();
      EXPECT_OK(rig.rejoin_and_fail_back());
    }
  }
}

TEST(HandoverBeforeTheRejoin, MovesThereAndBackAndEverySecondCopyGoesOnCommitting) {
  Promoted rig;
  ASSERT_OK(rig.fail_over({}));
  for (const char* heir : {"west-1", "west-0", "west-1"}) {
    ASSERT_OK(rig.order());
    ASSERT_OK(rig.await_serving(heir, "s0", 3s));
    ASSERT_OK(rig.await_movable());
    ASSERT_OK(rig.await_commits());
    EXPECT_LT(rig.fresh_status("west").second_copy_lag.value_or(1h), 1s);
  }
  EXPECT_FALSE(rig.has_set_aside("west-0"));
  ASSERT_OK(rig.begin_rejoin());
  ASSERT_OK(rig.catch_up());
  ASSERT_OK(rig.switch_over("east"));
  EXPECT_OK(rig.catch_up());
}

TEST(HandoverBeforeTheRejoin, NoStepOfItPassesTheHeirsCutOffAsTheOtherSites) {
  Promoted rig;
  ASSERT_OK(rig.fail_over());
  ASSERT_OK(rig.await_commits());
  ASSERT_OK(rig.order());
  auto is_served_by_the_heir = [&] {
    const admin::proto::NodeStatus status = rig.hosts().node("west-1")->status({});
    for (const auto& part : status.shards()) {
      EXPECT_EQ(part.committed_cut(), 0);
      EXPECT_FALSE(part.has_lag_ns());
    }
    return HasFailure() || rig.serves("west-1");
  };
  EXPECT_TRUE(rig.world().run_until(is_served_by_the_heir, 3s));
}

TEST(StandInThroughTheRejoin, NeverPassesASecondCopysCutOffAsTheOtherSites) {
  Promoted rig(with([](auto& shape) { shape.source_copies = 1; }));
  ASSERT_OK(rig.Cluster::start(simulator::kLight));
  rig.run_for(2s);
  simulator::cut_power(rig, "east");
  ASSERT_OK(rig.promote("west"));
  ASSERT_OK(rig.await_commits());
  rig.hosts().start_the_dead();
  rig.run_for(3s);
  rig.machine("west-2").kill();
  ASSERT_OK(rig.await_commits());
  rig.network().between_sites().delay = {150ms, 150ms};  // The second copies stay ahead.
  rig.console("east").begin_rejoin();
  auto has_shown_a_commit = [&] {
    bool has_shown = false;
    for (const char* node : {"west-0", "west-1"}) {
      const admin::proto::NodeStatus status = rig.hosts().node(node)->status({});
      for (const auto& part : status.shards()) {
        EXPECT_LE(part.committed_cut(), rig.oracle().committed_cut());
        has_shown |= part.is_stand_in() && part.committed_cut() != 0;
      }
    }
    return has_shown;
  };
  EXPECT_TRUE(rig.world().run_until(has_shown_a_commit, 30s));
}

// an-heir-finds-the-rejoin
TEST(HandoverBeforeTheRejoin, OfEveryShardIsNewsToASiteThatWasFencedEarlier) {
  Promoted rig(with([](auto& shape) { shape.shards = 1; }));
  ASSERT_OK(rig.fail_over());
  rig.hosts().start_the_dead();
  rig.run_for(3s);
  rig.network().partition("east", "west");
  ASSERT_OK(rig.order());
  ASSERT_OK(rig.await_serving("west-1"));
  admin::proto::Request order;
  order.set_rejoin(2);
  admin::Desk desk(rig.console("east").env(), rig.config(), simulator::await_in(rig.world()),
                   [](const std::string&) {});
  ASSERT_OK(desk.order("east", order));
  rig.network().heal_all();
  EXPECT_OK(rig.catch_up());
}

TEST(HandoverAmidTheRejoin, TakesNoLongerAndTheHeirEndsIt) {
  Promoted rig;
  ASSERT_OK(rig.fail_over());
  rig.traffic().burst(rig.traffic().client("west", "s0"), 2 * kMiB);
  rig.network().between_sites().bytes_per_second = 20 * kKiB;
  ASSERT_OK(rig.begin_rejoin());
  rig.run_for(3s);
  ASSERT_OK(rig.await_movable());
  rig.machine("west-0").kill();
  ASSERT_OK(rig.await_serving("west-1", "s0", kPromisedReturn));
  ASSERT_EQ(rig.oracle().committed_cut(), 0);
  ASSERT_OK(rig.await_commits());
  rig.network().between_sites().bytes_per_second = 100 * kMiB;
  ASSERT_OK(rig.await("a commit", [&] { return rig.oracle().committed_cut() != 0; }));
  rig.hosts().start("west-0");
  ASSERT_OK(rig.catch_up());
  EXPECT_OK(simulator::check_set_aside(rig));
}

TEST(HandoverBeforeTheRejoin, GoesBackIfTheHeirDiesAtAnyStep) {
  for (const Nanos delay : {0ms, 10ms, 20ms, 30ms, 45ms}) {
    SCOPED_TRACE(delay / 1ms);
    Promoted rig;
    ASSERT_OK(rig.fail_over({}));
    ASSERT_OK(rig.order());
    ASSERT_TRUE(rig.world().run_until([&] { return rig.key().owner().number() == 1; }, 10s));
    rig.run_for(delay);
    rig.machine("west-1").power_cut();
    rig.run_for(10s);
    rig.hosts().start("west-1");
    ASSERT_OK(rig.read_back("west"));
    ASSERT_OK(rig.await_movable());
    ASSERT_OK(rig.await_commits());
    EXPECT_OK(rig.rejoin_and_fail_back());
  }
}

// claim-before-answering
TEST(HandoverBeforeTheRejoin, OutlastsAnEtcdThatForgetsItThoughTheOldOwnerNeedsNoWord) {
  Promoted rig(with([](auto& shape) { shape.start_unconfirmed = true; }));
  ASSERT_OK(rig.fail_over());
  rig.machine("west-0").kill();
  const fake::Etcd::Snapshot before = rig.own_etcd().snapshot();
  ASSERT_OK(rig.await_serving("west-1"));
  rig.run_for(2s);
  for (const char* node : {"west-1", "west-2"}) rig.machine(node).kill();
  rig.own_etcd().roll_back(before);
  rig.hosts().start("west-0");
  rig.run_for(15s);
  EXPECT_FALSE(rig.serves("west-0"));
  for (const char* node : {"west-1", "west-2"}) rig.hosts().start(node);
  ASSERT_OK(rig.await_serving("west-1"));
  EXPECT_OK(rig.rejoin_and_fail_back());
}

// a-former-owner-keeps-an-image, a-last-image-matches-no-other
TEST(HandoverBeforeTheRejoin, LeavesTheFormerOwnersDiskToRestoreFromIfTheHeirsIsLost) {
  for (const bool is_split : {false, true}) {
    SCOPED_TRACE(is_split);
    simulator::Shape shape = kThreeHosts;
    shape.east_nodes = 3;
    shape.is_split = is_split;
    Promoted rig(shape);
    ASSERT_OK(rig.fail_over());
    rig.hosts().stop("west-0");
    rig.run_for(3s);
    ASSERT_OK(rig.order());
    ASSERT_OK(rig.await_serving("west-1"));
    rig.run_for(3s);
    rig.hosts().wipe("west-1");
    rig.hosts().start("west-0");
    rig.run_for(8s);
    rig.hosts().start("west-1");
    rig.run_for(3s);
    ASSERT_OK(rig.restore());
    const auto& withheld = rig.fresh_status("west").coverage.withheld_volumes;
    EXPECT_EQ(std::ranges::count(withheld, "s0.log"), is_split ? 1 : 0);
    if (is_split) continue;
    ASSERT_OK(rig.read_back("west"));
    EXPECT_OK(rig.rejoin_and_fail_back());
  }
}

// a-full-second-copy-folds-its-cuts
TEST(HandoverBeforeTheRejoin, TakesNoLongerWhileAnotherHostStopsTheCuts) {
  Promoted rig(with([](auto& shape) { shape.west_nodes = shape.shards = 6; }));
  ASSERT_OK(rig.fail_over());
  for (const char* node : {"west-4", "west-5"}) rig.machine(node).kill();
  rig.run_for(3s);
  const std::uint64_t commit = rig.last_commit();
  for (int burst = 0; burst < 4; ++burst) {
    rig.traffic().burst(rig.traffic().client("west", "s0"), kMiB);
    rig.run_for(500ms);
  }
  ASSERT_EQ(rig.last_commit(), commit);
  rig.machine("west-0").kill();
  ASSERT_OK(rig.await_serving("west-1", "s0", kPromisedReturn));
  EXPECT_OK(rig.rejoin_and_fail_back());
}

// On a busy host, an answer may take longer than a commit.
TEST(HandoverBeforeTheRejoin, AwaitsItsPartnersAnswersThroughTheCommits) {
  simulator::Shape shape = kThreeHosts;
  shape.east_nodes = 3;
  shape.is_split = true;
  Promoted rig(shape);
  ASSERT_OK(rig.fail_over());
  bool is_deaf = true;
  int answers = 0;
  rig.network().tap([&](const fake::Network::Route& route, env::Message& message) {
    if (!route.is_reply || route.to != "west-1" || route.service != status::kService) return;
    ++answers;
    if (is_deaf) message.head = "?";
  });
  ASSERT_OK(rig.order());
  ASSERT_OK(rig.await_serving("west-1"));
  ASSERT_OK(rig.await_commits());
  EXPECT_LT(answers, 10);

  auto is_released = [&] { return rig.status_on("west-1")->awaited_shards().empty(); };
  ASSERT_FALSE(is_released());
  is_deaf = false;
  rig.network().reset("west-1");
  EXPECT_OK(rig.await("its partners", is_released, 3s));
}

TEST(HandoverBeforeTheRejoin, InASiteOfTwoMovesAndAfterALossAwaitsTheOperator) {
  Promoted rig(with([](auto& shape) {
    shape.west_nodes = shape.shards = 2;
    shape.mirrors = config::Mirrors::kOn;
  }));
  ASSERT_OK(rig.fail_over());
  EXPECT_THAT(rig.prospect().obstacle_after_a_loss(), HasSubstr("third voter"));
  ASSERT_OK(rig.order());
  ASSERT_OK(rig.await_serving("west-1", "s0", 3s));
  ASSERT_OK(rig.await_movable());
  rig.machine("west-1").kill();
  rig.run_for(10s);
  EXPECT_THAT(rig.prospect().obstacle(), HasSubstr("tidemark confirm"));
  ASSERT_OK(rig.confirm("west"));
  ASSERT_OK(rig.read_back("west"));
  EXPECT_OK(rig.rejoin_and_fail_back());
}

// a-promotion-is-a-claim
TEST(OwnerBeforeTheRejoin, RestartsThoughItHasNeverHeardAnotherVoter) {
  Promoted rig(with([](auto& shape) {
    shape.west_nodes = 2;
    shape.shards = 1;
    shape.start_unconfirmed = true;
  }));
  ASSERT_OK(rig.Cluster::start(simulator::kLight));
  rig.run_for(2s);
  simulator::cut_power(rig, "east");
  rig.machine("west-1").kill();
  ASSERT_OK(rig.promote("west"));
  rig.run_for(1s);
  rig.machine("west-0").kill();
  rig.hosts().start("west-0");
  EXPECT_OK(rig.read_back("west"));
}

// an-heir-inherits-the-stop
TEST(HandoverAmidASwitchover, LeavesTheWritesStoppedUntilThatIsCancelled) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  admin::proto::Request stop;
  stop.set_quiesce(true);
  ASSERT_OK(rig.desk().order("east", stop));
  rig.machine("east-0").kill();
  ASSERT_OK(rig.await("an heir", [&] {
    const auto status = rig.status_on("east-1");
    return status && status->phase() >= admin::proto::ShardStatus::SERVING &&
           rig.key().state() != ShardKey::HANDING_OVER && rig.key().owner().number() == 1;
  }));
  rig.run_for(1s);
  EXPECT_EQ(rig.status_on("east-1")->phase(), admin::proto::ShardStatus::QUIESCED);
  rig.console("west").begin_switchover(true);
  std::ignore = rig.await_command("west");  // It may name the dead node.
  ASSERT_OK(rig.await_serving("east-1"));
  rig.hosts().start("east-0");
  EXPECT_OK(rig.catch_up());
}

TEST(Failover, KeepsADatabaseOnOneHost) {
  config::Config config = simulator::config_of({.east_nodes = 1, .west_nodes = 3, .shards = 3});
  config.shards.at("s0").volumes[1].database = config.shards.at("s1").volumes[0].database = "a";
  simulator::Cluster cluster(1, config);
  ASSERT_OK(cluster.start(simulator::kLight));
  ASSERT_OK(cluster.catch_up());
  simulator::cut_power(cluster, "east");
  ASSERT_OK(cluster.promote("west"));
  const auto& owners = cluster.oracle().epoch().owners();
  EXPECT_EQ(owners.at("s0"), "west-1");
  EXPECT_EQ(owners.at("s1"), "west-1");
  EXPECT_EQ(owners.at("s2"), "west-2");
}

}  // namespace
}  // namespace tidemark::node
