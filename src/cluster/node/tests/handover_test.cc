// When a shard is handed over, and when it is not. A comment names the rules that a test holds.
#include "takeover/handover.h"

#include "mirror/lease.h"
#include "node/tests/handover_rig.h"
#include "wire/pack.h"

namespace tidemark::node {
namespace {

using mirror::ShardKey;
using testing::HasSubstr;

constexpr simulator::Shape kSiteOfTwo{
    .east_nodes = 2, .shards = 1, .source_copies = 2, .mirrors = config::Mirrors::kOn};

std::string refusal_of(const Status& outcome) { return outcome ? "" : outcome.error().message; }

// an-heir-renames-its-volumes
TEST(Handover, GoesThereAndBackUnderLoadWithNewNamesAndNoComparison) {
  HandoverRig rig;
  int comparisons = 0;
  rig.network().tap([&](const fake::Network::Route& route, env::Message& message) {
    if (route.service != "ship/s0" || route.is_reply) return;
    const auto sent = wire::unpack<ship::proto::ToStandby>(message.head);
    comparisons += sent && sent->has_digest_request() ? 1 : 0;
  });
  ASSERT_OK(rig.start({}));
  comparisons = 0;
  std::set<std::string> lives;
  for (const char* heir : {"east-1", "east-0", "east-1", "east-0"}) {
    ASSERT_OK(rig.order());
    ASSERT_OK(rig.await_serving(heir, "s0", 1500ms));
    EXPECT_TRUE(lives.insert(rig.status_on(heir)->lives().at("s0.data")).second);
    ASSERT_OK(rig.await_movable());
  }
  EXPECT_OK(rig.catch_up());
  EXPECT_EQ(comparisons, 0);
  EXPECT_FALSE(rig.has_set_aside("east-0") || rig.has_set_aside("east-1"));
}

TEST(Handover, LetsEachHostBeDrainedAndRebootedInTurn) {
  HandoverRig rig(1, {.source_copies = 2, .is_split = true});
  ASSERT_OK(rig.start({}));
  for (int host = 0; host < 3; ++host) {
    const std::string home = fmt::format("east-{}", host);
    const std::string shard = fmt::format("s{}", host);
    ASSERT_OK(rig.order({shard}));
    ASSERT_OK(rig.await_serving(fmt::format("east-{}", (host + 1) % 3), shard, 5s));
    rig.hosts().stop(home);
    rig.run_for(5s);
    EXPECT_LT(rig.fresh_status("west").lag.value_or(1h), 1s);
    rig.machine(home).power_cut();
    rig.hosts().start(home);
    ASSERT_OK(rig.await_movable());
    ASSERT_OK(rig.order({shard}));
    ASSERT_OK(rig.await_serving(home, shard, 5s));
    ASSERT_OK(rig.await_movable());
  }
  EXPECT_OK(rig.catch_up());
}

TEST(Handover, FollowsTheLossOfAHostWithin30SecondsAndTheHostComesBackAsTheCopy) {
  using Act = std::function<void(HandoverRig&)>;
  const Act start = [](auto& rig) { rig.hosts().start("east-0"); };
  const std::map<std::string, std::pair<Act, Act>> losses{
      {"kill", {[](auto& rig) { rig.machine("east-0").kill(); }, start}},
      {"power cut", {[](auto& rig) { rig.machine("east-0").power_cut(); }, start}},
      {"lost disk", {[](auto& rig) { rig.hosts().wipe("east-0"); }, start}},
      {"new disk at once",
       {[](auto& rig) {
          rig.hosts().wipe("east-0");
          rig.hosts().start("east-0");
        },
        [](auto&) {}}},
      {"hung disk",
       {[](auto& rig) { rig.machine("east-0").timing().disk = fake::kHung; },
        [](auto& rig) { rig.machine("east-0").timing().disk = 0ns; }}},
      {"freeze",
       {[](auto& rig) { rig.machine("east-0").pause(); },
        [](auto& rig) { rig.machine("east-0").resume(); }}}};
  for (const auto& [name, acts] : losses) {
    for (int seed = 1; seed <= 2; ++seed) {
      SCOPED_TRACE(fmt::format("{}, seed {}", name, seed));
      HandoverRig rig(seed);
      ASSERT_OK(rig.start({}));
      acts.first(rig);
      rig.run_for(14s);
      EXPECT_EQ(rig.key().owner().number(), 0);
      ASSERT_OK(rig.await_serving("east-1", "s0", 10s));
      rig.run_for(1s);
      acts.second(rig);
      ASSERT_OK(rig.await_movable());
      ASSERT_OK(rig.order());
      ASSERT_OK(rig.await_serving("east-0"));
      EXPECT_OK(rig.catch_up());
    }
  }
}

TEST(Handover, FollowsTheLossOfARack) {
  HandoverRig rig(1, {.east_nodes = 6, .shards = 3, .source_copies = 2, .has_racks = true});
  ASSERT_OK(rig.start());
  rig.machine("east-0").power_cut();
  rig.machine("east-1").power_cut();
  ASSERT_OK(rig.await("both", [&] { return rig.serves("east-2") && rig.serves("east-3", "s1"); }));
  rig.run_for(1s);
  rig.hosts().start_the_dead();
  EXPECT_OK(rig.catch_up());
}

TEST(Handover, LetsALostHostLeaveTheConfigAndItsCopiesBeRebuiltElsewhere) {
  HandoverRig rig(1, {.east_nodes = 4, .shards = 1, .source_copies = 2});
  ASSERT_OK(rig.start());
  rig.hosts().wipe("east-0");
  ASSERT_OK(rig.await_serving("east-1"));
  config::Config file = rig.config();
  file.nodes.erase("east-0");
  file.shards.at("s0").home["east"] = "east-1";
  rig.edit(file);
  admin::Desk desk = rig.desk();
  ASSERT_OK(rig.hosts().reload(desk));
  ASSERT_OK(rig.await_movable());
  rig.machine("east-1").kill();
  ASSERT_OK(rig.await_serving("east-2"));
  rig.hosts().start("east-1");
  EXPECT_OK(rig.catch_up());
}

// tails-begin-at-the-local-copy
TEST(Handover, ReachesACopyThatLaggedWhenTheMirrorsWereChosen) {
  for (int seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    HandoverRig rig(seed, {.shards = 1, .source_copies = 2, .mirrors = config::Mirrors::kOff});
    rig.network().between_sites().delay = {200us, 300us};  // So the standby is mostly ahead of it.
    ASSERT_OK(
        rig.Cluster::start({.chain_gap = 5ms, .longest_chain = 2, .bulk_bytes_per_second = 0}));
    rig.run_for(2s);
    bool has_gone = false;
    rig.etcd().on_write([&](const auto&, const auto&) {
      if (rig.key().state() != ShardKey::MIRRORED || std::exchange(has_gone, true)) return;
      rig.world().after(0ns, [&] { rig.machine("east-0").kill(); });
    });
    config::Config file = rig.config();
    file.mirrors = config::Mirrors::kAuto;
    rig.edit(file);
    admin::Desk desk = rig.desk();
    std::ignore = rig.hosts().reload(desk);  // It may miss east-0.
    EXPECT_OK(rig.await_serving("east-1"));
  }
}

// a-local-copy-leaves-room
TEST(Handover, ACopyThatIsBeingFilledLeavesRoomForItsNodesOwnShards) {
  HandoverRig rig(1,
                  {.shards = 1, .data_bytes = 12 * kMiB, .source_copies = 2, .is_prefilled = true});
  ASSERT_OK(rig.start());
  rig.traffic().stop();
  rig.hosts().wipe("east-1");
  fake::Disk& disk = rig.machine("east-1").disk();
  const auto ample = std::exchange(disk.faults().capacity, 8 * kMiB);
  rig.machine("east-1").timing().disk = 10ms;
  rig.hosts().start("east-1");
  ASSERT_OK(rig.await("it to stop", [&] { return rig.prospect().problem().contains("no room"); }));
  rig.run_for(3s);
  EXPECT_LT(disk.bytes_used(), 8 * kMiB - 256 * kKiB);
  disk.faults().capacity = ample;
  EXPECT_OK(rig.await_movable());
}

// a-planned-stop-moves-nothing
TEST(Handover, FollowsAPlannedStopOnlyByOrder) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  rig.hosts().stop("east-0");
  rig.run_for(25s);
  EXPECT_EQ(rig.key().state(), ShardKey::SEALED);
  EXPECT_THAT(rig.prospect().why_not_unasked(), HasSubstr("stopped on purpose"));
  ASSERT_OK(rig.order());
  ASSERT_OK(rig.await_serving("east-1", "s0", 2s));
  rig.hosts().start("east-0");
  EXPECT_OK(rig.catch_up());
}

// outwait-the-lease
TEST(Handover, OutwaitsTheLeaseAlsoWhenOrdered) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  rig.machine("east-0").kill();
  const Nanos killed_at = rig.world().now();
  ASSERT_OK(rig.await("a stand-in", [&] { return rig.prospect().obstacle().empty(); }));
  ASSERT_OK(rig.order());
  ASSERT_OK(rig.await_serving("east-1", "s0", 6s));
  EXPECT_GE(rig.world().now() - killed_at, mirror::kLeaseOutwait);
}

// hand-over-a-committed-seal
TEST(Handover, InASiteOfTwoWaitsForTheStandbyAndSaysSo) {
  HandoverRig rig(1, kSiteOfTwo);
  ASSERT_OK(rig.start());
  rig.network().partition("east", "west");
  rig.run_for(3s);
  EXPECT_THAT(refusal_of(rig.order()), HasSubstr("standby"));
  EXPECT_TRUE(rig.serves("east-0"));
  rig.machine("east-0").kill();
  rig.run_for(25s);
  EXPECT_EQ(rig.key().state(), ShardKey::SEALED);
  EXPECT_THAT(rig.prospect().obstacle(), HasSubstr("the standby has not committed"));
  rig.network().heal_all();
  ASSERT_OK(rig.await_serving("east-1"));
  rig.hosts().start("east-0");
  EXPECT_OK(rig.catch_up());
}

TEST(Handover, NeverGoesToACopyThatLacksWrites) {
  HandoverRig rig(1, {.east_nodes = 4, .shards = 1, .source_copies = 2});
  ASSERT_OK(rig.start());
  rig.machine("east-1").kill();
  rig.run_for(5s);
  EXPECT_THAT(refusal_of(rig.order()), HasSubstr("its local copy is not current"));
  rig.machine("east-0").kill();
  rig.hosts().start("east-1");
  rig.run_for(25s);
  EXPECT_EQ(rig.key().state(), ShardKey::SEALED);
  EXPECT_THAT(rig.prospect().obstacle(), HasSubstr("its local copy lacks its last writes"));
}

// no-handover-to-an-unfit-node
TEST(Handover, WaitsForAnHeirWhoseDiskIsNearlyFull) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  rig.machine("east-0").kill();
  rig.run_for(8s);
  fake::Disk& disk = rig.machine("east-1").disk();
  const auto ample = std::exchange(disk.faults().capacity, disk.bytes_used() + 64 * kKiB);
  rig.run_for(17s);
  EXPECT_EQ(rig.key().state(), ShardKey::SEALED);
  EXPECT_THAT(rig.prospect().obstacle(), HasSubstr("east-1 is unfit to serve"));
  disk.faults().capacity = ample;
  EXPECT_OK(rig.await_serving("east-1"));
}

TEST(Handover, ThatIsLateLeavesTheShardAndItsNamesAsTheyWere) {
  HandoverRig rig(1, kSiteOfTwo);
  ASSERT_OK(rig.start());
  rig.network().partition("east", "west");
  ASSERT_OK(rig.order());
  EXPECT_FALSE(rig.serves("east-0"));
  ASSERT_OK(rig.await_serving("east-0", "s0", takeover::kLongestMove + 5s));
  EXPECT_TRUE(rig.status_on("east-0")->lives().empty());
  rig.network().heal_all();
  EXPECT_OK(rig.catch_up());
  EXPECT_EQ(rig.key().owner().number(), 0);
}

// no-handover-back-and-forth
TEST(Handover, DoesNotGoBackAndForthUnasked) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  for (const auto& [lost, heir] : {std::pair("east-0", "east-1"), {"east-1", "east-0"}}) {
    rig.machine(lost).kill();
    ASSERT_OK(rig.await_serving(heir));
    rig.hosts().start(lost);
    ASSERT_OK(rig.await_movable());
  }
  rig.machine("east-0").kill();
  rig.run_for(25s);
  EXPECT_THAT(rig.prospect().why_not_unasked(), HasSubstr("over and back"));
  EXPECT_EQ(rig.key().owner().number(), 2);
}

// companions-move-together
TEST(Handover, KeepsTheShardsOfADatabaseOnOneHost) {
  config::Config config = simulator::config_of({.shards = 2, .source_copies = 2, .is_split = true});
  config.shards.at("s1").home["east"] = "east-0";
  HandoverRig rig(1, config);
  ASSERT_OK(rig.start());
  EXPECT_THAT(refusal_of(rig.order({"s0"})), HasSubstr("shares a database with s1"));

  rig.machine("east-0").kill();
  ASSERT_OK(rig.await("a seal", [&] { return rig.key("s1").state() == ShardKey::SEALED; }));
  ShardKey stopped = rig.key("s1");
  stopped.set_cause(ShardKey::STOP);
  rig.etcd().put(mirror::key_of("s1"), stopped.SerializeAsString());
  rig.run_for(25s);
  EXPECT_EQ(rig.key("s0").state(), ShardKey::SEALED);
  EXPECT_THAT(rig.prospect("s0").why_not_unasked(), HasSubstr("shares a database with s1"));

  ASSERT_OK(rig.order({"s0", "s1"}));
  EXPECT_OK(rig.await_serving("east-1", "s0"));
  EXPECT_OK(rig.await_serving("east-1", "s1"));
}

// a-bar-stops-a-handover
TEST(Handover, IsNotOrderedAmidASwitchover) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  admin::proto::Request quiesce;
  quiesce.set_quiesce(true);
  ASSERT_OK(rig.desk().order("east", quiesce));
  ASSERT_EQ(rig.status_on("east-0")->phase(), admin::proto::ShardStatus::QUIESCED);
  EXPECT_THAT(refusal_of(rig.order()), HasSubstr("switched over"));
}

}  // namespace
}  // namespace tidemark::node
