// A handover among other faults. A comment names the rules that a test holds.
#include "node/tests/handover_rig.h"
#include "simulator/commands.h"
#include "wire/pack.h"

namespace tidemark::node {
namespace {

using mirror::ShardKey;
using testing::HasSubstr;

TEST(HandoverFaults, APowerCutAtAnyStepLosesNothing) {
  for (int step = 0; step < 24; ++step) {
    const std::string victim = fmt::format("east-{}", step % 3);
    const Nanos delay = step * step * 500us;
    SCOPED_TRACE(fmt::format("{}, {} us after the swap", victim, delay / 1us));
    HandoverRig rig(step + 1);
    ASSERT_OK(rig.start());
    rig.at_the_swap([&] { rig.machine(victim).power_cut(); }, delay);
    ASSERT_OK(rig.order());
    rig.run_for(2s);
    rig.hosts().start_the_dead();
    ASSERT_OK(rig.await_serving("east-1"));
    rig.run_for(500ms);
    EXPECT_OK(rig.catch_up());
  }
}

TEST(HandoverFaults, TheShardGoesBackIfItsHeirDiesBeforeItUnseals) {
  for (const bool has_inherited : {false, true}) {
    SCOPED_TRACE(has_inherited);
    HandoverRig rig;
    ASSERT_OK(rig.start());
    rig.at_the_swap([&] {
      if (!has_inherited) return rig.machine("east-1").kill();
      rig.etcd().faults().unreachable_from = {"east-1"};
      rig.world().after(3s, [&] { rig.machine("east-1").kill(); });
    });
    ASSERT_OK(rig.order());
    ASSERT_OK(rig.await_serving("east-0"));
    EXPECT_EQ(rig.key().owner().number(), 2);
    rig.run_for(1s);
    rig.etcd().faults().unreachable_from.clear();
    rig.hosts().start("east-1");
    EXPECT_OK(rig.catch_up());
  }
}

// inherit-only-the-seal
TEST(HandoverFaults, AnHeirWhoseDiskWasSwappedDoesNotServe) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  const auto old = rig.machine("east-1").disk().snapshot();
  rig.run_for(2s);
  rig.at_the_swap([&] { rig.hosts().restore("east-1", old); });
  ASSERT_OK(rig.order());
  rig.run_for(1s);
  rig.hosts().start("east-1");
  rig.run_for(6s);
  EXPECT_THAT(rig.status_on("east-1").value().problem(), HasSubstr("the handover knows of writes"));
  ASSERT_OK(rig.await_serving("east-0"));
  EXPECT_OK(rig.catch_up());
}

TEST(HandoverFaults, AnHeirServesThoughTheStandbyHasNotHeardOfIt) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  rig.at_the_swap([&] {
    rig.network().partition("east", "west");
    rig.machine("east-0").kill();
  });
  ASSERT_OK(rig.order());
  ASSERT_OK(rig.await_serving("east-1"));
  rig.run_for(2s);
  rig.network().heal_all();
  rig.hosts().start_the_dead();
  EXPECT_OK(rig.catch_up());
}

TEST(HandoverFaults, AConfirmedHeirDoesNotTakeItsOwnWritesForLostOnes) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    HandoverRig rig(seed);
    ASSERT_OK(rig.start());
    rig.at_the_swap([&] { cut_power(rig, "west"); });
    ASSERT_OK(rig.order());
    rig.run_for(6s + static_cast<int>(seed) * 170ms);
    ASSERT_OK(rig.confirm("east"));
    ASSERT_OK(rig.await_serving("east-1"));
    rig.run_for(2s + static_cast<int>(seed) * 310ms);
    rig.hosts().start_the_dead();
    ASSERT_OK(rig.catch_up());
    rig.run_for(3s);
    EXPECT_TRUE(rig.serves("east-1"));
  }
}

TEST(HandoverFaults, AnOrderAndAReloadThatMovesTheCopyExcludeEachOther) {
  for (int step = 0; step < 12; ++step) {
    SCOPED_TRACE(step);
    HandoverRig rig(step + 1);
    ASSERT_OK(rig.start());
    status::Survey survey(rig.console("east").env(), rig.config(), "east");
    admin::proto::Request order;
    wire::Owner& next = (*order.mutable_move()->mutable_to())["s0"];
    next.set_node("east-1");
    next.set_number(1);
    survey.ask_afresh([](const auto&) {});
    rig.run_for(500ms);
    config::Config file = rig.config();
    for (const char* node : {"east-0", "east-1"}) file.nodes.at(node).rack = "a";
    file.nodes.at("east-2").rack = "b";
    rig.edit(file);
    for (const char* node : {"west-0", "west-1"}) rig.machine(node).timing().disk = 30ms;
    rig.world().after(step * step * 10ms, [&] { survey.ask(order, 1s, [](const auto&) {}); });
    {
      admin::Desk desk = rig.desk();
      const Status reloaded = rig.hosts().reload(desk, {.may_remove = true});
      EXPECT_TRUE(reloaded || reloaded.error().message.contains("othing was changed"))
          << reloaded.error().message;
    }
    rig.run_for(5s);
    EXPECT_TRUE(rig.serves("east-0") || rig.serves("east-1"));
  }
}

TEST(HandoverFaults, AnOldOwnerDoesNotServeOnTheWordOfAnEtcdThatWentBack) {
  for (const bool restarts : {false, true}) {
    for (const bool is_emptied : {false, true}) {
      SCOPED_TRACE(fmt::format("restarts: {}, etcd is emptied: {}", restarts, is_emptied));
      HandoverRig rig(1, {.shards = 1, .source_copies = 2, .start_unconfirmed = true});
      ASSERT_OK(rig.start());
      rig.machine("east-0").pause();
      const auto before = rig.etcd().snapshot();
      ASSERT_OK(rig.await_serving("east-1"));
      rig.run_for(1s);

      rig.network().isolate("east-0");
      rig.etcd().faults().unreachable_from = {"east-1", "east-2"};
      is_emptied ? rig.etcd().wipe() : rig.etcd().roll_back(before);
      restarts ? rig.hosts().start("east-0") : rig.machine("east-0").resume();
      rig.run_for(12s);
      EXPECT_FALSE(rig.serves("east-0"));

      rig.network().heal_all();
      rig.etcd().faults().unreachable_from.clear();
      ASSERT_OK(rig.await_movable());
      EXPECT_TRUE(rig.serves("east-1"));
      EXPECT_OK(rig.catch_up());
    }
  }
}

TEST(HandoverFaults, TheDeathOfBothMirrorsStopsNoWriteWhileTheLinkIsDown) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  rig.network().partition("east", "west");
  rig.machine("east-1").kill();
  rig.machine("east-2").kill();
  rig.run_for(100ms);
  EXPECT_TRUE(rig.serves("east-0"));
}

TEST(HandoverFaults, AnOwnerWaitsForNoWordOnceItHasNoLocalCopy) {
  HandoverRig rig(1, {.east_nodes = 4, .shards = 1, .source_copies = 2});
  ASSERT_OK(rig.start());
  rig.hosts().stop("east-0");
  rig.run_for(6s);
  rig.hosts().give_own_file("east-0", rig.config());
  config::Config file = rig.config();
  file.source_copies = 1;
  rig.edit(file);
  admin::Desk desk = rig.desk();
  std::ignore = rig.hosts().reload(desk);  // It misses east-0.
  rig.hosts().start("east-0");
  EXPECT_OK(rig.await_serving("east-0"));
}

// only-the-owner-unseals
TEST(HandoverFaults, AnOldOwnerThatRegainsOnlyEtcdLeavesTheKeyAndBlamesNoDisk) {
  for (int seed = 1; seed <= 6; ++seed) {
    HandoverRig rig(seed);
    ASSERT_OK(rig.start());
    ASSERT_OK(rig.catch_up());
    rig.network().isolate("east-0");
    rig.etcd().faults().unreachable_from = {"east-0"};
    ASSERT_OK(rig.await_serving("east-1"));
    rig.run_for(seed * 370ms);
    rig.etcd().on_write(
        [&](const auto&, const auto&) { EXPECT_EQ(rig.key().owner().number(), 1); });
    rig.etcd().faults().unreachable_from.clear();
    ASSERT_OK(rig.await("it to step down", [&] {
      EXPECT_FALSE(rig.hosts().node("east-0")->why_stopped("s0")) << "seed " << seed;
      return !rig.status_on("east-0") || HasFailure();
    }));
  }
}

TEST(HandoverFaults, AReloadThatEndsLocalCopiesMayOvertakeIt) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  rig.at_the_swap([&] { rig.machine("east-1").timing().disk = 300ms; });
  ASSERT_OK(rig.order());
  ASSERT_OK(rig.await("the swap", [&] { return rig.key().state() == ShardKey::HANDING_OVER; }));
  rig.machine("east-1").pause();
  config::Config file = rig.config();
  file.source_copies = 1;
  rig.edit(file);
  admin::Desk desk = rig.desk();
  std::ignore = rig.hosts().reload(desk);  // It misses east-1.
  ASSERT_FALSE(rig.hosts().is_behind_the_file("west-0"));
  rig.machine("east-1").timing().disk = 0ns;
  rig.machine("east-1").resume();
  ASSERT_OK(rig.await_serving("east-1"));
  EXPECT_OK(rig.catch_up());
}

// compare-an-owner-that-passed-the-seal, set-aside-what-passed-the-seal
TEST(HandoverFaults, WhatTheOldOwnerHasPastTheSealIsSetAside) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  rig.network().isolate("east-0");
  rig.etcd().faults().unreachable_from = {"east-0"};
  const Bytes unanswered(4 * kKiB, 'x');
  rig.traffic().client("east", "s0").write_bytes({0, 0, unanswered.size()}, unanswered, true);
  ASSERT_OK(rig.await_serving("east-1"));
  rig.network().heal_all();
  rig.etcd().faults().unreachable_from.clear();
  ASSERT_OK(rig.catch_up());
  const fake::Disk& disk = rig.machine("east-0").disk();
  EXPECT_OK(rig.await("the write to be set aside", [&] {
    return std::ranges::any_of(disk.files(), [&](const std::string& path) {
      if (!path.contains("lost-disk") || !path.ends_with("s0.log.changes")) return false;
      Bytes kept(unanswered.size(), '\0');
      disk.peek(path)->read_synced(0, kept);
      return kept == unanswered;
    });
  }));
}

// salvage-from-the-last-owner
TEST(HandoverFaults, SalvageGoesByTheLastOwner) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  rig.machine("east-0").kill();
  ASSERT_OK(rig.await_serving("east-1"));
  rig.run_for(1s);
  rig.network().partition("east", "west");
  rig.run_for(1s);
  cut_power(rig, "east");
  rig.network().heal_all();
  ASSERT_OK(rig.promote("west"));
  rig.etcd().faults().unreachable_from = {"east-0"};  // So it is deposed before it can step down.
  rig.network().partition("east-0", "east");
  rig.hosts().start_the_dead();
  rig.run_for(3s);
  rig.etcd().faults().unreachable_from.clear();
  rig.network().heal_all();
  rig.run_for(12s);
  EXPECT_EQ(rig.fresh_status("east").node_of_shard.at("s0"), "east-1");
  ASSERT_OK(rig.rejoin("east"));
  EXPECT_OK(rig.catch_up());
}

TEST(HandoverFaults, AnHeirThatLosesItsDiskTooIsRestored) {
  HandoverRig rig(1, {.east_nodes = 4, .shards = 1, .source_copies = 2});
  ASSERT_OK(rig.start());
  rig.hosts().wipe("east-0");
  ASSERT_OK(rig.await_serving("east-1"));
  ASSERT_OK(rig.await("mirrors", [&] { return rig.key().state() == ShardKey::MIRRORED; }));
  rig.run_for(1s);
  rig.hosts().wipe("east-1");
  rig.run_for(5s);
  rig.hosts().start_the_dead();
  rig.run_for(3s);

  simulator::Mayhem mayhem(rig);
  mayhem.chores.calm_down();
  mayhem.chores.begin([&](simulator::Chore& chore) { restore_source(mayhem, chore); });
  ASSERT_OK(rig.await("the restore", [&] { return mayhem.chores.check_all_done().has_value(); }));
  EXPECT_OK(rig.await_serving("east-1"));
  EXPECT_OK(rig.catch_up());
}

// only-a-local-copy-inherits
TEST(HandoverFaults, TheStandbyTakesNoHeirThatTheConfigRulesOut) {
  for (const auto& [copies, claimant] : {std::pair(2, "east-2"), {1, "east-1"}}) {
    simulator::Cluster cluster(1, {.shards = 1, .source_copies = copies});
    ASSERT_OK(cluster.start(simulator::kLight));
    wire::Owner heir;
    heir.set_node(claimant);
    heir.set_number(1);
    ship::proto::ToStandby claim;
    claim.mutable_hello()->set_version(ship::kProtocolVersion);
    *claim.mutable_hello()->mutable_epoch() = wire::with_move(cluster.oracle().epoch(), "s0", heir);
    claim.mutable_hello()->mutable_layout();
    std::string refusal;
    auto on_answer = [&](const env::Message& answer) {
      refusal = wire::unpack<ship::proto::ToSource>(answer.head).value().refusal().reason();
    };
    const auto channel = cluster.machine(claimant).env().network.connect(
        "west-0", "ship/s0", {}, {on_answer, [](const Error&) {}});
    channel->send(wire::pack(claim));
    cluster.run_for(1s);
    EXPECT_THAT(refusal, HasSubstr("only"));
    EXPECT_TRUE(cluster.hosts().node("west-0")->record().epoch().moves().empty());
  }
}

}  // namespace
}  // namespace tidemark::node
