// Who can tell that a source's disk is old, empty, current or new, when some of them are away.
#include "simulation/tests/scenario.h"

namespace tidemark::simulation {
namespace {

using Phase = admin::proto::ShardStatus;
using testing::HasSubstr;

class Group : public Cluster {
 public:
  explicit Group(const Shape& shape) : Cluster(1, shape) {}

  sim::Disk& disk(const std::string& node) { return machine(node).disk(); }
  sim::Etcd& etcd() { return world().etcd("east"); }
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
        5s);
  }

  void start_on(const std::string& node, const sim::Disk::Snapshot& snapshot) {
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
  EXPECT_FALSE(group.ever_serves("east-0"));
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
  EXPECT_FALSE(group.ever_serves("west-0"));
}

TEST(LostEtcd, AnOldOrEmptyDiskWaitsForTheStandbyAndIsRefused) {
  for (const bool is_empty : {false, true}) {
    Group group(kOnePair);
    ASSERT_OK(group.start_and_rest());
    const auto wrong = is_empty ? sim::Disk().snapshot() : group.disk("east-0").snapshot();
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
  group.start_on("west-0", sim::Disk().snapshot());
  group.etcd().roll_back({});
  group.start_on("east-0", sim::Disk().snapshot());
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
  EXPECT_FALSE(group.ever_serves("east-0"));
  group.start_on("east-0", current);
  EXPECT_OK(group.read_back("east"));
}

TEST(LostEtcd, AnIdleShardNotesItsPositionAgain) {
  Group group(kOnePair);
  ASSERT_OK(group.start_and_rest());
  group.cut_link();
  group.etcd().roll_back({});
  group.run_for(3s);
  group.hosts().start("east-0");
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

}  // namespace
}  // namespace tidemark::simulation
