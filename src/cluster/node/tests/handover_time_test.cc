// How soon a lost host's shard is served again, and what is too short a silence for that.
#include "admin/move.h"
#include "node/tests/handover_rig.h"

namespace tidemark::node {
namespace {

using mirror::ShardKey;

constexpr simulator::Shape kFourHosts{
    .east_nodes = 4, .shards = 4, .source_copies = 2, .move_after = 5s};

std::string host(int index) { return fmt::format("east-{}", index % 4); }
std::string shard(int index) { return fmt::format("s{}", index % 4); }

int leader_of(HandoverRig& rig) { return rig.etcd().get("leader").value.back() - '0'; }

void cut_off(HandoverRig& rig, const std::string& node) {
  for (const auto& [other, unused] : rig.config().nodes) {
    if (other != node) rig.network().partition(node, other);
  }
  rig.etcd().faults().unreachable_from.insert(node);
}

// The most that any shard's key has said since this was made.
class FurthestState {
 public:
  explicit FurthestState(HandoverRig& rig) {
    rig.etcd().on_write(lifetime_.guard([this](const std::string& key, const env::Entry& entry) {
      if (!key.starts_with(mirror::kKeyPrefix)) return;
      state = std::max(state, mirror::parse_key(key, entry)->shard_key.state());
    }));
  }
  ShardKey::State state = ShardKey::ALONE;

 private:
  Lifetime lifetime_;
};

// seal-in-time-for-the-handover
TEST(HandoverTime, IsUnderSixSecondsHoweverAHostGoes) {
  const std::map<std::string, std::function<void(HandoverRig&, const std::string&)>> losses{
      {"kill", [](auto& rig, auto& node) { rig.machine(node).kill(); }},
      {"power cut", [](auto& rig, auto& node) { rig.machine(node).power_cut(); }},
      {"freeze", [](auto& rig, auto& node) { rig.machine(node).pause(); }},
      {"cut off", cut_off}};
  for (const auto& [name, lose] : losses) {
    for (const bool leads : {false, true}) {
      SCOPED_TRACE(fmt::format("{}, of {}", name, leads ? "the leader" : "a follower"));
      HandoverRig rig(1, kFourHosts);
      ASSERT_OK(rig.start());
      const int lost = leader_of(rig) + (leads ? 0 : 2);
      lose(rig, host(lost));
      const Nanos lost_at = rig.world().now();
      rig.run_for(4700ms);
      EXPECT_EQ(rig.key(shard(lost)).owner().number(), 0);
      ASSERT_OK(rig.await_serving(host(lost + 1), shard(lost)));
      EXPECT_LT((rig.world().now() - lost_at) / 1ms, leads ? 6000 : 5400);
    }
  }
}

constexpr simulator::Shape kWithASpareStandby{
    .west_nodes = 3, .shards = 1, .source_copies = 2, .move_after = 5s};

Status move_standby_copy(HandoverRig& rig, const std::string& from) {
  const config::Config held = rig.hosts().held_config("west");
  admin::Desk desk(rig.console("west").env(), held, simulator::await_in(rig.world()), [](auto&) {});
  auto plan = admin::plan_move(desk, "west", {.names = {"s0"}, .to = "west-2", .from = from});
  TRY(plan);
  return admin::carry_out(desk, *plan, {[](const std::string&) {}});
}

TEST(HandoverTime, IsNoLongerWhileAStandbyCopyMoves) {
  for (const char* leaver : {"west-0", "west-1"}) {
    SCOPED_TRACE(leaver);
    HandoverRig rig(1, kWithASpareStandby);
    ASSERT_OK(rig.start());
    rig.machine("east-0").kill();
    const Nanos lost_at = rig.world().now();
    std::optional<Nanos> handed_over_at;
    rig.at_the_swap([&] { handed_over_at = rig.world().now(); });
    rig.run_for(2s);
    ASSERT_OK(move_standby_copy(rig, leaver));
    ASSERT_OK(rig.await_serving("east-1"));
    EXPECT_LT((handed_over_at.value() - lost_at) / 1ms, 5400);
    rig.hosts().start("east-0");
    EXPECT_OK(rig.catch_up());
  }
}

TEST(HandoverTime, CanBeKeptAtEveryMomentOfTheMoveOfAStandbyCopy) {
  HandoverRig rig(1, kWithASpareStandby);
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  bool has_gone_alone = false;
  rig.etcd().on_write(
      [&](const auto&, const auto&) { has_gone_alone |= rig.key().state() == ShardKey::ALONE; });
  ASSERT_OK(move_standby_copy(rig, "west-0"));
  rig.run_for(2s);
  EXPECT_FALSE(has_gone_alone);
}

TEST(HandoverTime, CountsFromTheLastSignOfLife) {
  simulator::Shape patient = kFourHosts;
  patient.move_after = 15s;
  HandoverRig rig(1, patient);
  ASSERT_OK(rig.start());
  const int lost = leader_of(rig);
  rig.machine(host(lost)).pause();
  rig.run_for(2s);
  EXPECT_EQ(rig.key(shard(lost)).state(), ShardKey::MIRRORED);
  rig.run_for(12700ms);
  EXPECT_EQ(rig.key(shard(lost)).owner().number(), 0);
  EXPECT_OK(rig.await_serving(host(lost + 1), shard(lost), 800ms));
}

TEST(HandoverTime, AnEverydayStallRestartsNoDatabase) {
  HandoverRig rig(1, kFourHosts);
  ASSERT_OK(rig.start());
  rig.oracle().expect_handover(false);
  const FurthestState furthest(rig);
  for (const int after_the_leader : {0, 1, 2, 0, 3}) {
    const int stalled = leader_of(rig) + after_the_leader;
    rig.machine(host(stalled)).pause();
    rig.run_for(2s);
    rig.machine(host(stalled)).resume();
    ASSERT_OK(rig.await_serving(host(stalled), shard(stalled), 700ms));
    EXPECT_TRUE(rig.status_on(host(stalled), shard(stalled))->lives().empty());
    rig.run_for(2s);
    ASSERT_OK(rig.await_movable());
  }
  EXPECT_LT(furthest.state, ShardKey::HANDING_OVER);
  EXPECT_OK(rig.catch_up());
}

TEST(HandoverTime, NoSealFollowsAShortPauseOrOneOfTheWholeMachine) {
  HandoverRig rig(1, kFourHosts);
  ASSERT_OK(rig.start());
  rig.traffic().stop();  // An idle shard speaks the least.
  const FurthestState furthest(rig);
  for (int round = 0; round < 8; ++round) {
    rig.machine(host(round)).pause();
    rig.run_for(700ms);
    rig.machine(host(round)).resume();
    rig.run_for(2130ms);
    for (int index = 0; index < 4; ++index) rig.machine(host(index)).pause();
    rig.run_for(1500ms);
    for (int index = 0; index < 4; ++index) {
      rig.machine(host(round + index)).resume();
      rig.run_for(100ms);
    }
    rig.run_for(3s);
  }
  EXPECT_LE(furthest.state, ShardKey::MIRRORED);
}

// a-stalled-leader-probes-again
TEST(HandoverTime, NoSealFollowsALeadersOwnStall) {
  HandoverRig rig(1, kFourHosts);
  ASSERT_OK(rig.start());
  const FurthestState furthest(rig);
  const int leader = leader_of(rig);
  rig.machine(host(leader + 1)).pause();
  rig.run_for(650ms);
  rig.machine(host(leader)).pause();
  rig.machine(host(leader + 1)).resume();
  rig.run_for(600ms);
  rig.machine(host(leader)).resume();
  rig.run_for(2s);
  EXPECT_LE(furthest.state, ShardKey::MIRRORED);
}

TEST(HandoverTime, NoSealWhileANeighbourOrTheLeaderHearsTheOwner) {
  for (const bool does_leader_hear : {false, true}) {
    HandoverRig rig(1, kFourHosts);
    ASSERT_OK(rig.start());
    const int owner = leader_of(rig) + 1;
    rig.etcd().faults().unreachable_from.insert(host(owner));
    rig.network().partition(host(owner), host(owner + 1));
    rig.network().partition(host(owner), host(owner + (does_leader_hear ? 2 : 3)));
    rig.run_for(2s);
    EXPECT_LE(rig.key(shard(owner)).state(), ShardKey::MIRRORED);
  }
}

}  // namespace
}  // namespace tidemark::node
