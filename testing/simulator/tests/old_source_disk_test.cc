// Who can tell that a source's disk is old, empty, current or new, when some of them are away.
#include "admin/confirm.h"
#include "fake/strand.h"
#include "simulator/tests/scenario.h"
#include "status/observer.h"
#include "status/orders.h"

namespace tidemark::simulator {
namespace {

using Phase = admin::proto::ShardStatus;
using testing::HasSubstr;

class Group : public Cluster {
 public:
  explicit Group(const Shape& shape) : Cluster(1, shape) {}

  fake::Disk& disk(const std::string& node) { return machine(node).disk(); }
  fake::Etcd& etcd() { return world().etcd("east"); }
  void cut_link() { network().partition("east", "west"); }

  Status start_and_rest() {
    TRY(start(kLight));
    TRY(catch_up());
    run_for(2s);
    return {};
  }

  Status save(const std::string& shard = "s0") {
    traffic().client(source(), shard).write({0, 0, 512}, true);
    return await_answers(*this);
  }

  // Looks after every event, so that no moment is missed.
  bool ever_serves(const std::string& node, const std::string& shard = "s0") {
    return world().run_until(
        [&] {
          node::Node* running = hosts().node(node);
          return running != nullptr &&
                 std::ranges::any_of(running->status({}).shards(), [&](const Phase& one) {
                   return one.name() == shard && one.phase() == Phase::SERVING;
                 });
        },
        8s);
  }

  void start_on(const std::string& node, const fake::Disk::Snapshot& snapshot) {
    hosts().restore(node, snapshot);
    hosts().start(node);
  }
};

TEST(OldSourceDisk, AShardThatStopsLeavesItsLastPositionInEtcd) {
  Group group(kOnePair);
  ASSERT_OK(group.start_and_rest());
  group.cut_link();
  const env::Revision before = group.etcd().get("shards/s0").revision;
  ASSERT_OK(group.save());
  ASSERT_OK(
      group.await("a note", [&] { return group.etcd().get("shards/s0").revision != before; }));
  const auto old = group.disk("east-0").snapshot();
  ASSERT_OK(group.save());
  group.disk("east-0").faults().sync_error_chance = 1;
  group.traffic().client("east", "s0").write({0, 0, 512}, true);
  group.run_for(1s);
  group.disk("east-0").faults() = {};
  group.start_on("east-0", old);
  ASSERT_OK(group.confirm("east"));
  EXPECT_FALSE(group.ever_serves("east-0"));
}

TEST(DeposedSource, HearsOfItFromANodeThatHasNoCopyOfItsShard) {
  Group group({.east_nodes = 1, .west_nodes = 3, .shards = 1});
  ASSERT_OK(group.start_and_rest());
  group.machine("east-0").kill();
  ASSERT_OK(group.promote("west"));
  group.run_for(2s);
  for (const auto& copy : group.config().copies_of(group.config().shards.at("s0"), "west")) {
    group.network().partition("east", copy);
  }
  group.hosts().start("east-0");
  EXPECT_FALSE(group.ever_serves("east-0"));
  EXPECT_EQ(group.hosts().node("east-0")->record().epoch().number(), 2);
}

TEST(DeposedSource, HearsOfItFromAStatusThatReachesBothSites) {
  Group group(kOnePair);
  ASSERT_OK(group.start_and_rest());
  group.machine("east-0").kill();
  ASSERT_OK(group.promote("west"));
  group.network().partition("east-0", "west-0");
  group.oracle().expect_handover(true);
  group.hosts().start("east-0");
  group.run_for(1s);
  status::Observer observer(group.console("east").env(), group.config(), "east");
  for (const auto ask :
       {&status::Observer::ask_here, &status::Observer::ask_there, &status::Observer::ask_here}) {
    bool is_done = false;
    (observer.*ask)([&] { is_done = true; });
    ASSERT_OK(group.await("answers", [&] { return is_done; }));
  }
  EXPECT_FALSE(group.ever_serves("east-0"));
  EXPECT_EQ(group.hosts().node("east-0")->record().epoch().number(), 2);
}

TEST(OldSourceDisk, AnotherNodeKnowsOfAWriteThatEtcdAndTheStandbyMissed) {
  Group group(kTwoShards);
  ASSERT_OK(group.start_and_rest());
  group.cut_link();
  group.etcd().faults().down = true;
  const auto old = group.disk("east-0").snapshot();
  ASSERT_OK(group.save("s0"));
  ASSERT_OK(group.save("s1"));  // It may depend on the first.
  group.start_on("east-0", old);
  group.etcd().faults() = {};
  group.network().heal_all();
  EXPECT_FALSE(group.ever_serves("east-0"));
  EXPECT_THAT(first_shard_of(group, "east-0").problem(), HasSubstr("east-1 knows of writes"));
  EXPECT_OK(group.promote("west"));
}

TEST(OldSourceDisk, ACopyThatLacksOnlyTheLastAnsweredWriteDoesNotPass) {
  for (const Shape& shape : {Shape{.mirrors = config::Mirrors::kOff}, kTwoShards}) {
    Group group(shape);
    ASSERT_OK(group.start_and_rest());
    group.cut_link();
    group.etcd().faults().down = true;
    ASSERT_OK(group.save());
    const auto old = group.disk("east-0").snapshot();
    ASSERT_OK(group.save());
    group.run_for(
        1ns);  // What was sent in the instant of a power cut may be lost, like the answer.
    group.machine("east-0").power_cut();
    group.etcd().faults() = {};
    group.start_on("east-0", old);
    EXPECT_FALSE(group.ever_serves("east-0"));
    EXPECT_THAT(first_shard_of(group, "east-0").problem(), HasSubstr("knows of writes"));
  }
}

TEST(OldSourceDisk, AnotherNodeKnowsOfAPromotionThatEtcdHasForgotten) {
  Group group(kTwoShards);
  ASSERT_OK(group.start_and_rest());
  const bool first_leads = group.etcd().get("leader").value.ends_with('0');
  const std::string victim = first_leads ? "east-0" : "east-1";
  const auto old = group.disk(victim).snapshot();
  const auto old_etcd = group.etcd().snapshot();
  ASSERT_OK(group.promote("west"));
  group.run_for(2s);
  group.machine(victim).kill();
  group.run_for(5s);  // The other now leads, so it will not report to the victim.
  group.cut_link();
  group.etcd().faults().unreachable_from.insert(first_leads ? "east-1" : "east-0");
  group.etcd().roll_back(old_etcd);
  group.start_on(victim, old);
  EXPECT_FALSE(group.ever_serves(victim, first_leads ? "s0" : "s1"));
  EXPECT_EQ(group.hosts().node(victim)->record().epoch().number(), 2);
}

TEST(OldSourceDisk, ACopyFromJustBeforeAPromotionIsNotPromotedAgain) {
  Group group(kOnePair);
  ASSERT_OK(group.start_and_rest());
  group.machine("east-0").kill();
  group.run_for(1s);
  const auto old = group.disk("west-0").snapshot();
  ASSERT_OK(group.promote("west"));
  ASSERT_OK(group.save());
  group.run_for(1s);
  group.start_on("west-0", old);
  ASSERT_OK(group.confirm("west"));
  EXPECT_FALSE(group.ever_serves("west-0"));
}

// Every disk of the site goes back together, and its etcd too, as when an array is reverted.
class RevertedSite : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(group.start_and_rest());
    const auto first = group.disk("east-0").snapshot();
    const auto second = group.disk("east-1").snapshot();
    const auto etcd = group.etcd().snapshot();
    ASSERT_OK(group.save("s0"));
    ASSERT_OK(group.save("s1"));
    ASSERT_OK(group.catch_up());
    group.hosts().restore("east-0", first);
    group.hosts().restore("east-1", second);
    group.etcd().roll_back(etcd);
  }

  Group group{kTwoShards};
};

// ask-the-standby-at-each-start
TEST_F(RevertedSite, AnswersNothingWithTheLinkUp) {
  group.hosts().start_the_dead();
  EXPECT_FALSE(group.ever_serves("east-0"));
  for (const char* node : {"east-0", "east-1"}) {
    EXPECT_THAT(first_shard_of(group, node).problem(), HasSubstr("the standby knows"));
  }
  EXPECT_OK(group.promote("west"));
}

TEST_F(RevertedSite, AnswersNothingIfTheLinkIsBackWithinFiveSeconds) {
  group.cut_link();
  group.hosts().start_the_dead();
  ASSERT_OK(group.confirm("east"));
  group.run_for(4s);
  EXPECT_THAT(first_shard_of(group, "east-0").problem(), HasSubstr("for up to 5 s"));
  group.network().heal_all();
  EXPECT_FALSE(group.ever_serves("east-0"));
  EXPECT_OK(group.promote("west"));
}

TEST(SilentStandby, ASourceServesWithoutItAfterFiveSeconds) {
  Group group(kTwoShards);
  ASSERT_OK(group.start_and_rest());
  group.cut_link();
  group.hosts().start("east-0");
  const Nanos started_at = group.world().now();
  ASSERT_TRUE(group.ever_serves("east-0"));
  EXPECT_GE(group.world().now() - started_at, 5s);
  EXPECT_LT(group.world().now() - started_at, 5500ms);
  group.network().heal_all();
  EXPECT_OK(group.catch_up());
}

// The shard is sealed, answers again with the link down, and does not come back with its site.
class StaleSeal : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(group.start_and_rest());
    if (group.etcd().get("leader").value.ends_with('0')) victim = "east-1", shard = "s1";
    group.hosts().stop(victim);
    group.run_for(3s);
    const std::uint64_t before = group.oracle().committed_cut();
    group.run_for(1s);
    ASSERT_GT(group.oracle().committed_cut(), before);
  }

  void answer_again() {
    fake::strand(group.network(), victim, "west");
    group.hosts().start(victim);
    ASSERT_TRUE(group.ever_serves(victim, shard));
    ASSERT_OK(
        group.await("a client", [&] { return group.traffic().client("east", shard).is_ready(); }));
    ASSERT_OK(group.save(shard));
  }

  void break_it_while_its_peers_are_down() {
    const auto sealed = group.etcd().snapshot();
    cut_power(group, "east");
    fake::strand(group.network(), victim, "west");
    group.hosts().start(victim);
    group.run_for(2s);
    auto desk = group.desk();
    ASSERT_OK(admin::confirm(desk, "east", true));
    ASSERT_OK(
        group.await("a client", [&] { return group.traffic().client("east", shard).is_ready(); }));
    ASSERT_OK(group.save(shard));
    restart_the_site_on(sealed);
  }

  void expect_no_cut_passes_until_it_is_back() {
    group.network().heal_all();
    group.run_for(2s);
    const std::uint64_t before = group.oracle().committed_cut();
    group.run_for(8s);
    EXPECT_EQ(group.oracle().whole_cut(), before);
    ASSERT_OK(group.oracle().verdict());
    group.etcd().catch_up();
    group.hosts().start_the_dead();
    EXPECT_OK(group.catch_up());
  }

  void restart_the_site_on(const fake::Etcd::Snapshot& snapshot) {
    cut_power(group, "east");
    group.etcd().roll_back(snapshot);
    for (const std::string& node : group.config().nodes_of("east")) {
      if (node != victim) group.hosts().start(node);
    }
  }

  Group group{{.mirrors = config::Mirrors::kOff, .start_unconfirmed = true}};  // For its isolation.
  std::string victim = "east-0";
  std::string shard = "s0";
};

TEST_F(StaleSeal, FromASnapshotOfEtcdLetsNoCutPass) {
  const auto sealed = group.etcd().snapshot();
  for (const std::string& node : group.config().nodes_of("east")) {
    if (node != victim) group.machine(node).timing().background_job = {100ms, 100ms};
  }
  ASSERT_NO_FATAL_FAILURE(answer_again());
  restart_the_site_on(sealed);
  expect_no_cut_passes_until_it_is_back();
}

// ask-peers-before-standing-in, peers-save-a-run-before-it-answers
TEST_F(StaleSeal, LetsNoCutPassOnAWordThatItsPeersKnowToBeWrong) {
  const auto sealed = group.etcd().snapshot();
  for (const std::string& node : group.config().nodes_of("east")) {
    if (node != victim) group.machine(node).timing().background_job = {100ms, 100ms};
  }
  ASSERT_NO_FATAL_FAILURE(answer_again());
  restart_the_site_on(sealed);
  ASSERT_OK(group.confirm("east", /*trusts_etcd=*/true));
  expect_no_cut_passes_until_it_is_back();
}

TEST_F(StaleSeal, LetsNoCutPassThoughItWasBrokenOutOfEveryPeersReach) {
  const auto sealed = group.etcd().snapshot();
  group.network().isolate(victim);
  ASSERT_NO_FATAL_FAILURE(answer_again());
  ASSERT_OK(group.save("s2"));
  restart_the_site_on(sealed);
  expect_no_cut_passes_until_it_is_back();
}

TEST_F(StaleSeal, LetsNoCutPassThoughItWasBrokenWhileItsPeersWereDown) {
  ASSERT_NO_FATAL_FAILURE(break_it_while_its_peers_are_down());
  expect_no_cut_passes_until_it_is_back();
}

TEST_F(StaleSeal, LetsNoCutPassThoughTheSiteIsConfirmed) {
  ASSERT_NO_FATAL_FAILURE(break_it_while_its_peers_are_down());
  group.network().heal_all();
  group.run_for(2s);
  const std::uint64_t before = group.oracle().committed_cut();
  auto desk = group.desk();
  ASSERT_OK(admin::confirm(desk, "east", true));
  group.run_for(8s);
  EXPECT_EQ(group.oracle().whole_cut(), before);
  EXPECT_OK(group.oracle().verdict());
}

TEST_F(StaleSeal, IsTrustedOnTheOperatorsWordAfterTheWholeSiteWasDown) {
  restart_the_site_on(group.etcd().snapshot());
  group.run_for(10s);
  const std::uint64_t stalled = group.oracle().whole_cut();
  const std::uint64_t newest = group.oracle().committed_cut();
  group.run_for(1s);
  EXPECT_EQ(group.oracle().whole_cut(), stalled);
  EXPECT_GT(group.oracle().committed_cut(), newest);
  EXPECT_THAT(status::causes_of(group.fresh_status("east")),
              HasSubstr("`tidemark confirm --trust-etcd`"));
  auto desk = group.desk();
  ASSERT_OK(admin::confirm(desk, "east", true, true));
  EXPECT_OK(group.await("whole cuts", [&] { return group.oracle().whole_cut() > newest; }, 8s));
}

TEST_F(StaleSeal, IsNotFearedWhileTheOtherNodesRestartOneAtATime) {
  for (int round = 0; round < 2; ++round) {
    for (const std::string& node : group.config().nodes_of("east")) {
      if (node == victim) continue;
      group.hosts().start(node);
      group.run_for(8s);
      const std::uint64_t before = group.oracle().committed_cut();
      group.run_for(1s);
      ASSERT_GT(group.oracle().whole_cut(), before) << node;
    }
  }
  EXPECT_OK(group.oracle().verdict());
}

// read-through-etcds-log
TEST_F(StaleSeal, FromAStaleReadLetsNoCutPass) {
  group.etcd().lag_behind();
  group.network().isolate(victim);  // So only etcd can tell.
  ASSERT_NO_FATAL_FAILURE(answer_again());
  group.machine(victim).kill();
  expect_no_cut_passes_until_it_is_back();
}

TEST(LostEtcd, AnOldOrEmptyDiskWaitsForTheStandbyAndIsRefused) {
  for (const bool is_empty : {false, true}) {
    Group group(kOnePair);
    ASSERT_OK(group.start_and_rest());
    const auto wrong = is_empty ? fake::Disk().snapshot() : group.disk("east-0").snapshot();
    ASSERT_OK(group.save());
    ASSERT_OK(group.catch_up());
    group.cut_link();
    group.etcd().roll_back({});
    group.start_on("east-0", wrong);
    EXPECT_FALSE(group.ever_serves("east-0"));
    EXPECT_THAT(first_shard_of(group, "east-0").problem(), HasSubstr("waits for the standby"));
    group.network().heal_all();
    EXPECT_FALSE(group.ever_serves("east-0"));
    EXPECT_THAT(first_shard_of(group, "east-0").problem(), HasSubstr("the standby knows"));
    EXPECT_OK(group.promote("west"));
  }
}

TEST(LostEtcd, AnEmptyCopyAtTheStandbyDoesNotMakeAShardNew) {
  Group group({.east_nodes = 1, .west_nodes = 2, .shards = 1});
  ASSERT_OK(group.start_and_rest());
  group.machine("west-1").kill();
  group.start_on("west-0", fake::Disk().snapshot());
  group.etcd().roll_back({});
  group.start_on("east-0", fake::Disk().snapshot());
  EXPECT_FALSE(group.ever_serves("east-0"));
}

TEST(LostEtcd, AfterAPowerCutTheSitesOwnNotesTellCurrentDisksFromOld) {
  Group group(kTwoShards);
  ASSERT_OK(group.start_and_rest());
  const auto old = group.disk("east-0").snapshot();
  ASSERT_OK(group.save());
  group.run_for(3s);
  group.cut_link();
  cut_power(group, "east");
  const auto current = group.disk("east-0").snapshot();
  group.etcd().roll_back({});
  group.start_on("east-0", old);
  group.hosts().start("east-1");
  ASSERT_OK(group.confirm("east"));
  EXPECT_FALSE(group.ever_serves("east-0"));
  group.start_on("east-0", current);
  ASSERT_OK(group.confirm("east"));
  EXPECT_OK(group.read_back("east"));
}

TEST(LostEtcd, AnIdleShardNotesItsPositionAgain) {
  Group group(kOnePair);
  ASSERT_OK(group.start_and_rest());
  group.cut_link();
  group.etcd().roll_back({});
  group.run_for(3s);
  group.hosts().start("east-0");
  ASSERT_OK(group.confirm("east"));
  EXPECT_OK(group.read_back("east"));
}

TEST(FirstStart, WithoutTheStandbyTakesTheOperatorsWordOnce) {
  Group group(kOnePair);
  group.hosts().start("east-0");
  EXPECT_FALSE(group.ever_serves("east-0"));
  const std::string word = "/data/shards/s0/trust-this-disk";
  EXPECT_THAT(first_shard_of(group, "east-0").problem(), HasSubstr(word));
  ASSERT_OK(group.disk("east-0").open(word, env::OpenMode::kCreate));
  EXPECT_TRUE(group.ever_serves("east-0"));
  EXPECT_FALSE(group.disk("east-0").open(word, env::OpenMode::kExisting));
  ASSERT_OK(group.start(kLight));
  EXPECT_OK(group.catch_up());
}

// a-committed-shard-is-not-new
TEST(OldSourceDisk, AnEmptyDiskIsNotNewIfTheStandbysEtcdRecordsACutOfIt) {
  Group group(kOnePair);
  ASSERT_OK(group.start_and_rest());
  for (const char* node : {"east-0", "west-0"}) group.hosts().wipe(node);
  group.etcd().wipe();
  group.hosts().start_the_dead();
  ASSERT_FALSE(group.ever_serves("east-0"));
  EXPECT_THAT(first_shard_of(group, "east-0").problem(), HasSubstr("has committed a cut of it"));
}

TEST(OldSourceDisk, NorIfTheStandbysCopyRestartsWithoutItsEtcd) {
  Group group(kOnePair);
  ASSERT_OK(group.start_and_rest());
  for (const char* node : {"east-0", "west-0"}) group.hosts().wipe(node);
  group.etcd().wipe();
  group.hosts().start_the_dead();
  group.run_for(3s);
  group.world().etcd("west").faults().down = true;
  for (const char* node : {"east-0", "west-0"}) group.hosts().start(node);
  EXPECT_FALSE(group.ever_serves("east-0"));
}

// The link fails at the instant of the first answer, so nothing has crossed.
class OnlyJustBegun : public testing::Test {
 protected:
  void SetUp() override {
    group.hosts().start_the_dead();
    ASSERT_TRUE(group.ever_serves("east-0"));
    group.cut_link();
    ASSERT_OK(group.read_back("east"));
    ASSERT_OK(group.save());
    group.machine("east-0").kill();
    own = group.disk("east-0").snapshot();
    group.machine("west-0").power_cut();
    group.etcd().roll_back({});
    group.network().heal_all();
    group.hosts().start("west-0");
  }

  Group group{kOnePair};
  fake::Disk::Snapshot own;
};

// a-new-disk-tells-the-standby
TEST_F(OnlyJustBegun, AnEmptyDiskDoesNotPassAsNewThoughEtcdIsEmptyToo) {
  group.start_on("east-0", fake::Disk().snapshot());
  EXPECT_FALSE(group.ever_serves("east-0"));
  EXPECT_THAT(first_shard_of(group, "east-0").problem(), HasSubstr("the standby knows"));
  group.start_on("east-0", own);
  ASSERT_OK(group.read_back("east"));
  EXPECT_OK(group.catch_up());
}

}  // namespace
}  // namespace tidemark::simulator
