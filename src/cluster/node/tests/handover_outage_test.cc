// Handovers that the standby knows nothing of. A comment names the rules that a test holds.
#include "node/tests/handover_rig.h"
#include "simulator/way_back.h"
#include "status/orders.h"
#include "takeover/handover.h"
#include "wire/pack.h"

namespace tidemark::node {
namespace {

using mirror::ShardKey;
using testing::HasSubstr;

constexpr Nanos kPromisedReturn = 6s;
// Far more than a journal, and it folds little.
constexpr simulator::Shape kLarge{.shards = 2, .data_bytes = 3 * kMiB, .source_copies = 2};

simulator::Shape moving_after(Nanos time, simulator::Shape shape) {
  shape.move_after = time;
  return shape;
}

class Outage : public HandoverRig {
 public:
  explicit Outage(const simulator::Shape& shape = kOneToMove, Nanos move_after = 5s)
      : HandoverRig(1, moving_after(move_after, shape)) {
    network().tap([this](const fake::Network::Route& route, env::Message& message) {
      if (route.service != "ship/s0" || route.is_reply || !route.from.starts_with("east") ||
          !route.to.starts_with("west")) {
        return;
      }
      const auto sent = wire::unpack<ship::proto::ToStandby>(message.head);
      comparisons += sent && sent->has_digest_request() ? 1 : 0;
    });
    etcd().on_write(
        [this](const auto&, const auto&) { has_gone_alone |= key().state() == ShardKey::ALONE; });
    world().etcd("west").on_write([this](const auto&, const auto&) {
      const node::Node* west = hosts().node("west-0");
      has_left_one_behind |= west != nullptr && west->record().members().has_whole();
    });
  }

  void begin() {
    network().partition("east", "west");
    comparisons = 0;
    has_gone_alone = has_left_one_behind = false;
    run_for(4s);
  }
  void write(std::uint64_t bytes) {
    for (; bytes > 0; bytes -= kMiB) {
      traffic().burst(traffic().client("east", "s0"), kMiB);
      run_for(200ms);
    }
  }
  // The image that is then promoted has every write.
  Status end() {
    network().heal_all();
    network().between_sites().bytes_per_second = 100 * kMiB;
    TRY(catch_up());
    simulator::cut_power(*this, "east");
    return promote("west");
  }

  int comparisons = 0;  // Questions across the link.
  bool has_gone_alone = false;
  bool has_left_one_behind = false;
};

// an-heir-lists-what-the-standby-lacks
TEST(HandoverInAnOutage, TakesNoLongerAndTheHeirSendsWhatTheStandbyLacks) {
  for (const bool is_silent : {false, true}) {
    Outage rig;
    ASSERT_OK(rig.start({}));
    rig.begin();
    is_silent ? rig.machine("east-0").power_cut() : rig.machine("east-0").kill();
    ASSERT_OK(rig.await_serving("east-1", "s0", kPromisedReturn));
    rig.run_for(2s);
    rig.hosts().start("east-0");
    EXPECT_OK(rig.end());
    EXPECT_EQ(rig.comparisons, 0);
  }
}

// an-heir-knows-its-owners-runs
TEST(HandoverInAnOutage, AnHeirOfASiteThatWentBackOverwritesNothingAtTheStandby) {
  Outage rig;
  ASSERT_OK(rig.start());
  const auto etcd = rig.etcd().snapshot();
  std::map<std::string, fake::Disk::Snapshot> disks;
  for (const std::string& node : rig.config().nodes_of("east")) {
    disks.emplace(node, rig.machine(node).disk().snapshot());
  }
  rig.run_for(2s);
  ASSERT_OK(rig.catch_up());
  rig.network().partition("east", "west");
  simulator::cut_power(rig, "east");
  rig.etcd().roll_back(etcd);
  for (const auto& [node, disk] : disks) rig.hosts().restore(node, disk);
  rig.hosts().start_the_dead();
  auto passes = [&](Nanos time) { rig.world().run_until([] { return false; }, time); };
  passes(2s);
  std::ignore = rig.confirm("east");  // The oracle knows of the writes that are gone.
  ASSERT_TRUE(rig.world().run_until([&] { return rig.serves("east-0"); }, 30s));
  const auto volume = rig.hosts().node("east-0")->open("s0.data").value();
  for (int count = 0; count < 8; ++count) {
    volume->write(0, Bytes(32 * kKiB, 'x'), true, [](const Status&) {});
    passes(1s);
  }
  rig.machine("east-0").kill();
  ASSERT_TRUE(rig.world().run_until([&] { return rig.serves("east-1"); }, 30s));
  const std::uint64_t held = simulator::first_shard_of(rig, "west-0").journaled_bytes();
  rig.network().heal_all();
  passes(10s);
  EXPECT_FALSE(rig.serves("east-1"));
  EXPECT_THAT(rig.status_on("east-1").value().problem(), HasSubstr("standby"));
  EXPECT_EQ(simulator::first_shard_of(rig, "west-0").journaled_bytes(), held);
}

// The local copy misses its owner's start, and gets that run from a stand-in.
// a-local-copy-stores-each-run-first
TEST(HandoverInAnOutage, NorDoesOneThatMissedItsOwnersLastStart) {
  // A start waits 5 s for the silent heir, and must not lose the shard meanwhile.
  Outage rig({.east_nodes = 4, .shards = 1, .source_copies = 2}, 10s);
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  const std::string heir = rig.prospect().node();
  const auto etcd = rig.etcd().snapshot();
  std::map<std::string, fake::Disk::Snapshot> disks;
  for (const std::string& node : rig.config().nodes_of("east")) {
    disks.emplace(node, rig.machine(node).disk().snapshot());
  }
  auto passes = [&](Nanos time) { rig.world().run_until([] { return false; }, time); };
  auto write = [&](char byte) {
    const auto volume = rig.hosts().node("east-0")->open("s0.data").value();
    volume->write(0, Bytes(32 * kKiB, byte), true, [](const Status&) {});
    passes(1s);
  };
  rig.traffic().client("east", "s0").stay_away();
  write('l');
  rig.network().partition("east", "west");
  simulator::cut_power(rig, "east");
  rig.etcd().roll_back(etcd);
  for (const auto& [node, disk] : disks) rig.hosts().restore(node, disk);
  rig.hosts().start_the_dead();
  passes(2s);
  std::ignore = rig.confirm("east", true);
  ASSERT_TRUE(rig.world().run_until([&] { return rig.serves("east-0"); }, 30s));
  for (int count = 0; count < 8; ++count) write('x');
  rig.network().partition("east-0", heir);
  rig.hosts().start("east-0");
  ASSERT_TRUE(rig.world().run_until([&] { return rig.serves("east-0"); }, 30s));
  write('y');
  rig.machine("east-0").kill();
  ASSERT_TRUE(rig.world().run_until([&] { return rig.serves(heir); }, 30s));
  const std::uint64_t held = simulator::first_shard_of(rig, "west-0").journaled_bytes();
  rig.network().heal_all();
  passes(10s);
  EXPECT_FALSE(rig.serves(heir));
  EXPECT_EQ(simulator::first_shard_of(rig, "west-0").journaled_bytes(), held);
}

TEST(HandoverInAnOutage, MovesThereAndBack) {
  Outage rig;
  ASSERT_OK(rig.start({}));
  rig.begin();
  for (const char* heir : {"east-1", "east-0", "east-1"}) {
    ASSERT_OK(rig.order());
    ASSERT_OK(rig.await_serving(heir, "s0", 3s));
    ASSERT_OK(rig.await_movable());
  }
  EXPECT_OK(rig.end());
}

// a-stand-ins-tail-is-a-backlog
TEST(HandoverInABacklog, LeavesNoShardBehind) {
  for (const int copies : {1, 2}) {
    SCOPED_TRACE(copies);
    simulator::Shape shape = kLarge;
    shape.source_copies = copies;
    Outage rig(shape);
    ASSERT_OK(copies == 2 ? rig.start() : rig.Cluster::start(simulator::kLight));
    rig.run_for(3s);
    rig.network().between_sites().bytes_per_second = 200 * kKiB;
    rig.comparisons = 0;
    rig.write(3 * kMiB);
    rig.machine("east-0").kill();
    if (copies == 2) {
      ASSERT_OK(rig.await_serving("east-1", "s0", kPromisedReturn));
    }
    rig.run_for(3s);
    ASSERT_OK(rig.await(
        "the backlog to drain", [&] { return rig.fresh_status("west").lag.value_or(1h) < 2s; },
        90s));
    EXPECT_FALSE(rig.has_left_one_behind);
    EXPECT_EQ(rig.comparisons, 0);
    rig.hosts().start("east-0");
    EXPECT_OK(rig.end());
  }
}

TEST(HandoverBesideAHostThatIsLeftBehind, TakesNoLonger) {
  Outage rig({.east_nodes = 5, .shards = 5, .source_copies = 2});
  ASSERT_OK(rig.start());
  rig.machine("east-3").kill();
  rig.machine("east-4").kill();
  rig.hosts().start("east-4");
  ASSERT_OK(rig.await("two images", [&] { return rig.fresh_status("west").newest.has_value(); }));
  rig.run_for(8s);
  ASSERT_OK(rig.order({"s1"}));
  ASSERT_OK(rig.await_serving("east-2", "s1", 2s));
  rig.machine("east-0").kill();
  ASSERT_OK(rig.await_serving("east-1", "s0", kPromisedReturn));
  rig.run_for(3s);
  EXPECT_LT(rig.fresh_status("west").newest->lag.value_or(1h), 1s);
  rig.hosts().start_the_dead();
  EXPECT_OK(rig.end());
}

// tails-rest-on-the-local-copy
TEST(HandoverInAnOutage, FollowsMoreWritesThanTailsCanHold) {
  Outage rig;
  ASSERT_OK(rig.start());
  rig.begin();
  rig.write(80 * kMiB);
  EXPECT_FALSE(rig.has_gone_alone);
  EXPECT_EQ(rig.status_on("east-0")->exposure(), "");
  EXPECT_LT(rig.machine("east-2").disk().bytes_used(), 8 * kMiB);
  rig.machine("east-0").power_cut();
  ASSERT_OK(rig.await_serving("east-1", "s0", kPromisedReturn));
  rig.hosts().start("east-0");
  EXPECT_OK(rig.end());
}

TEST(HandoverInAnOutage, SaysWhenTheTailsRestOnACopyThatHasGone) {
  Outage rig({.east_nodes = 4, .shards = 1, .source_copies = 2});
  ASSERT_OK(rig.start());
  rig.begin();
  rig.write(70 * kMiB);
  rig.machine("east-1").kill();
  rig.run_for(2s);
  EXPECT_THAT(rig.status_on("east-0")->exposure(), HasSubstr("only back to its local copy"));
  rig.network().heal_all();
  ASSERT_OK(rig.await("no risk", [&] { return rig.status_on("east-0")->exposure().empty(); }));
  rig.machine("east-0").kill();
  rig.run_for(3s);
  EXPECT_LT(rig.fresh_status("west").lag.value_or(1h), 1s);
}

// tails-rest-on-the-local-copy
TEST(HandoverInAnOutage, AnHeirThatComparesIsMirroredAndCanBeSucceeded) {
  Outage rig(kLarge);
  ASSERT_OK(rig.start());
  rig.begin();
  rig.write(3 * kMiB);
  rig.hosts().stop("east-1");  // Its list of changes is only in memory.
  rig.run_for(1s);
  rig.hosts().start("east-1");
  ASSERT_OK(rig.await_movable());
  rig.machine("east-0").kill();
  ASSERT_OK(rig.await_serving("east-1", "s0", kPromisedReturn));
  rig.hosts().start("east-0");
  ASSERT_OK(rig.await_movable());
  rig.has_gone_alone = false;
  rig.network().between_sites().bytes_per_second = 200 * kKiB;
  rig.network().heal_all();
  rig.run_for(8s);
  EXPECT_GT(rig.comparisons, 0);
  EXPECT_FALSE(rig.has_gone_alone);
  rig.machine("east-1").kill();
  ASSERT_OK(rig.await_serving("east-0", "s0", kPromisedReturn));
  rig.hosts().start("east-1");
  EXPECT_OK(rig.end());
}

// only-the-heir-ships-past-a-change
TEST(HandoverInAnOutage, FollowsTheGrowthOfAVolumeAndOnlyTheHeirShipsPastThat) {
  Outage rig;
  ASSERT_OK(rig.start());
  rig.traffic().stop();
  rig.run_for(1s);
  config::Config file = rig.config();
  file.shards.at("s0").volumes.back().size += 64 * kKiB;
  rig.network().partition("east-0", "west");
  for (const char* carrier : {"east-1", "east-2"}) rig.network().partition(carrier, "west");
  std::uint64_t last_cut_before = 0;  // The stand-in may ship up to that one.
  auto serial = [&] { return rig.hosts().host("east-0")->keeper().edition().version().serial(); };
  std::function<void()> watch_until_it_grows = [&, before = serial()] {
    if (serial() > std::max<std::uint64_t>(before, 1)) return;
    last_cut_before = rig.hosts().node("east-0")->status({}).cuts().highest_number();
    rig.world().after(100ms, watch_until_it_grows);
  };
  watch_until_it_grows();
  rig.edit(file);
  admin::Desk desk = rig.desk();
  ASSERT_OK(rig.hosts().reload(desk));
  rig.traffic().start();
  rig.run_for(2s);
  ASSERT_OK(rig.await_movable());
  rig.machine("east-0").kill();
  rig.network().heal_all();
  rig.run_for(4s);
  EXPECT_LE(rig.oracle().committed_cut(), last_cut_before);
  ASSERT_OK(rig.await_serving("east-1", "s0", 2s));
  rig.hosts().start("east-0");
  EXPECT_OK(rig.end());
}

// no-list-across-a-comparison
TEST(HandoverInAnOutage, SendsAChangeThatWasUndoneWhileTheCopyWasAway) {
  Outage rig({.east_nodes = 4, .shards = 1, .source_copies = 2});
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  simulator::Client& client = rig.traffic().client("east", "s0");
  auto fill = [&](char byte) {
    for (int round = 0; round < 24; ++round) {
      client.write_bytes({0, 0, 64 * kKiB}, Bytes(64 * kKiB, byte), false);
      rig.run_for(50ms);
    }
  };
  fill('a');
  rig.network().partition("east-0", "east-1");
  fill('b');
  rig.begin();
  fill('a');
  rig.network().heal("east-0", "east-1");
  ASSERT_OK(rig.await_movable());
  rig.run_for(3s);
  rig.machine("east-0").kill();
  ASSERT_OK(rig.await_serving("east-1", "s0", kPromisedReturn));
  rig.hosts().start("east-0");
  EXPECT_OK(rig.end());
}

// salvage-from-the-last-owner
TEST(HandoverInAnOutage, IsFollowedByAPromotionAndTheHeirsWritesAreSalvaged) {
  for (const bool is_frozen : {false, true}) {
    for (const bool loses_etcd : {false, true}) {
      SCOPED_TRACE(fmt::format("frozen: {}, etcd is lost: {}", is_frozen, loses_etcd));
      Outage rig;
      const fake::Etcd::Snapshot empty = rig.etcd().snapshot();
      ASSERT_OK(rig.start());
      rig.begin();
      is_frozen ? rig.machine("east-0").pause() : rig.machine("east-0").kill();
      ASSERT_OK(rig.await_serving("east-1"));
      rig.run_for(3s);
      for (const char* node : {"east-1", "east-2"}) rig.machine(node).power_cut();
      if (loses_etcd) rig.etcd().roll_back(empty);
      ASSERT_OK(rig.promote("west"));
      rig.network().heal_all();
      rig.etcd().faults().unreachable_from = {"east-0"};  // So it is deposed as the owner.
      rig.machine("east-0").resume();
      if (!is_frozen) rig.hosts().start("east-0");
      rig.run_for(5s);
      rig.etcd().faults().unreachable_from.clear();
      rig.hosts().start_the_dead();
      rig.run_for(12s);
      EXPECT_EQ(rig.fresh_status("east").node_of_shard.at("s0"), "east-1");
      EXPECT_TRUE(loses_etcd || !causes_of(rig.fresh_status("east")).contains("old or empty"));
      ASSERT_OK(rig.rejoin("east"));
      EXPECT_OK(rig.catch_up());
      EXPECT_OK(simulator::check_set_aside(rig));
    }
  }
}

// no-handover-from-behind-the-standby
TEST(HandoverInAnOutage, IsNotMadeFromASealThatTheStandbyHasPassed) {
  takeover::Estate estate{.local_copy = "east-1", .why_standby_lacks_it = "it has more"};
  estate.heir.emplace();
  ShardKey seal;
  seal.mutable_heir_terms()->set_heir("east-1");
  seal.mutable_heir_terms()->set_needs_no_standby(true);
  EXPECT_EQ(takeover::obstacle_to_handover(seal, estate), "");
  estate.is_standby_past_it = true;
  EXPECT_THAT(takeover::obstacle_to_handover(seal, estate), HasSubstr("later writes"));
}

}  // namespace
}  // namespace tidemark::node
