// Reloads and detaches that meet other faults.
#include "admin/detachment.h"
#include "inspect/site_drill.h"
#include "inspect/verification.h"
#include "simulator/commands.h"
#include "simulator/tests/scenario.h"
#include "undo/protocol.h"
#include "wire/members.h"

namespace tidemark::simulator {
namespace {

using testing::Contains;

void edit(Cluster& cluster, const std::function<void(config::Config&)>& change) {
  config::Config file = cluster.config();
  change(file);
  cluster.edit(std::move(file));
}

void grow(config::Config& file) { file.shards.at("s0").volumes[1].size *= 2; }
void add_volume(config::Config& file) {
  file.shards.at("s0").volumes.push_back({"new", 128 * kKiB, "new"});
}

Status reload(Cluster& cluster) {
  admin::Desk desk = cluster.desk();
  return cluster.hosts().reload(desk);
}

void hand_to(Cluster& cluster, const std::string& node) {
  ASSERT_OK(cluster.hosts().hand(node));
  cluster.run_for(1s);
}

void restart_on_the_file(Cluster& cluster, const std::string& node) {
  cluster.machine(node).kill();
  ASSERT_OK(cluster.hosts().hand(node));
  cluster.hosts().start(node);
}

Status promote_west_at(Cluster& cluster, Nanos moment) {
  cluster.oracle().expect_handover(true);
  Chores chores(cluster);
  chores.calm_down();
  Status outcome = fail("it has not ended");
  chores.begin([&](Chore& chore) {
    outcome = promote_at(chore, cluster.console("west"), cluster.config(), moment);
  });
  TRY(cluster.await("the promotion", [&] { return chores.check_all_done().has_value(); }));
  return outcome;
}

TEST(Changes, ClientsDoNotWaitForAStandbyThatIsAway) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  cluster.network().partition("east", "west");
  cluster.run_for(5s);
  edit(cluster, grow);
  hand_to(cluster, "east-0");
  cluster.run_for(3s);
  EXPECT_OK(cluster.oracle().verdict());
  EXPECT_FALSE(cluster.hosts().is_behind_the_file("east-0"));
}

TEST(Changes, RequestsKeepTheirOrderAcrossVolumesDuringAChange) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  edit(cluster, grow);
  ASSERT_OK(cluster.hosts().hand("east-0"));
  ASSERT_TRUE(cluster.hosts().node("east-0")->is_reloading());
  std::string answered;
  Client& client = cluster.traffic().client("east", "s0");
  client.write({1, 0, 512}, false, [&] { answered += "data "; });
  client.write({0, 0, 512}, false, [&] { answered += "log "; });
  client.write({1, 512, 512}, false, [&] { answered += "data"; });
  ASSERT_OK(await_answers(cluster));
  EXPECT_EQ(answered, "data log data");
}

TEST(Changes, ARemovalEndsThoughTheStandbyHasRestartedOnTheNewFile) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  const config::Config first = cluster.config();
  edit(cluster, add_volume);
  ASSERT_OK(reload(cluster));
  cluster.traffic().client("east", "new").stay_away();
  cluster.run_for(1s);
  cluster.edit(first);
  restart_on_the_file(cluster, "west-0");
  ASSERT_OK(reload(cluster));
  EXPECT_OK(cluster.catch_up());
}

TEST(Changes, AVolumeIsRemovedWhileTheBacklogHoldsItByReference) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  const config::Config first = cluster.config();
  edit(cluster, add_volume);
  ASSERT_OK(reload(cluster));
  ASSERT_OK(cluster.catch_up());
  cluster.network().partition("east", "west");
  Client& client = cluster.traffic().client("east", "new");
  ASSERT_OK(cluster.await("its client", [&] { return client.is_ready(); }));
  client.write({0, 0, 512}, true);
  cluster.run_for(1s);
  client.stay_away();
  cluster.traffic().burst(cluster.traffic().client("east", "s0"), 4 * kMiB);
  cluster.run_for(10s);
  cluster.edit(first);
  restart_on_the_file(cluster, "west-0");
  cluster.network().heal_all();
  ASSERT_OK(reload(cluster));
  EXPECT_OK(cluster.catch_up());
}

// Only the new standby node can end that wait, and it is started after the reload.
TEST(Changes, AReloadDoesNotWaitForAShardThatWasWaitingBefore) {
  Cluster cluster(1, {.east_nodes = 1, .west_nodes = 2, .shards = 2});
  cluster.hosts().start("east-0");
  cluster.run_for(100ms);
  edit(cluster, [](config::Config& file) { add_node(file, "west", "west-2"); });
  for (const char* node : {"west-0", "west-1"}) restart_on_the_file(cluster, node);
  cluster.run_for(4s);
  ASSERT_THAT(cluster.hosts().node("east-0")->status({}).shards(1).problem(),
              testing::HasSubstr("waits for the standby"));
  ASSERT_OK(reload(cluster));
  cluster.hosts().install("west-2", true);
  cluster.hosts().start("west-2");
  EXPECT_OK(cluster.catch_up());
}

TEST(Changes, ANewShardThatBeganOnALentDiskIsRestoredWithoutAnImage) {
  Cluster cluster(1, {.east_nodes = 2, .west_nodes = 1, .shards = 1});
  Mayhem mayhem(cluster);
  ASSERT_OK(cluster.start(kLight));
  cluster.machine("east-1").kill();
  edit(cluster, [](config::Config& file) {
    add_shard(file, {}, "s10").home = {{"east", "east-1"}, {"west", "west-0"}};
  });
  ASSERT_OK(reload(cluster));
  cluster.network().partition("east", "west");
  auto put_back = mayhem.loans.take_own_disk("east-1");
  cluster.hosts().wipe("east-1");
  cluster.hosts().start("east-1");
  cluster.run_for(notes::kPatienceWithStandby + 3s);
  put_back();
  EXPECT_TRUE(mayhem.loans.began_on_a_lent_disk("s10"));
  cluster.network().heal_all();
  mayhem.heal();
  mayhem.mend();
  tidy_up(mayhem);
  ASSERT_OK(
      cluster.await("the operator", [&] { return mayhem.chores.check_all_done().has_value(); }));
  EXPECT_FALSE(mayhem.has_lost_source());
  ASSERT_OK(cluster.catch_up());
  EXPECT_OK(cluster.promote("west"));
}

TEST(Changes, AShardThatHasServedIsNotTakenToBeginOnALentDisk) {
  Cluster cluster(1, kOnePair);
  Loans loans(cluster);
  ASSERT_OK(cluster.start(kLight));
  loans.take_own_disk("east-0")();
  EXPECT_FALSE(loans.began_on_a_lent_disk("s0"));
}

TEST(Changes, AReloadThatAPromotionOvertakesSaysSo) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start(kLight));
  edit(cluster, grow);
  cluster.oracle().expect_handover(true);
  auto promote_once_reloading = [&](const std::string& line) {
    if (!line.starts_with("Handing")) return;
    cluster.run_for(1s);
    EXPECT_OK(cluster.promote("west"));
  };
  admin::Desk desk(cluster.console("east").env(), cluster.config(), await_in(cluster.world()),
                   promote_once_reloading);
  const Status outcome = cluster.hosts().reload(desk);
  EXPECT_THAT(outcome ? "" : outcome.error().message, testing::HasSubstr("promoted meanwhile"));
}

TEST(Changes, TheHomeCatchesUpBeforeTheOnlyGoodCopyIsGivenUp) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start(kLight));
  cluster.machine("west-1").kill();
  cluster.run_for(4s);
  edit(cluster, [](config::Config& file) { file.standby_copies = 1; });
  auto refusal = [&] { return reload(cluster).error().message; };
  EXPECT_THAT(refusal(), testing::HasSubstr("leaves shard s1 on no standby node"));
  cluster.machine("west-0").kill();
  EXPECT_THAT(refusal(), testing::HasSubstr("leaves shard s0 on no standby node"));
  cluster.hosts().start_the_dead();
  cluster.run_for(4s);
  EXPECT_OK(reload(cluster));
}

TEST(Changes, AStandbyThatRestartsOnALaterFileDoesNotClaimItsNewVolume) {
  Cluster cluster(1, kOnePair);
  cluster.hosts().start_the_dead();
  ASSERT_TRUE(cluster.world().run_until([&] { return cluster.oracle().committed_cut() > 0; }));
  cluster.machine("east-0").kill();
  edit(cluster, add_volume);
  restart_on_the_file(cluster, "west-0");
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.fresh_status("west").is_promotable);
  EXPECT_THAT(cluster.fresh_status("west").coverage.pending_volumes, Contains("new"));
}

TEST(Changes, TheSourceCallsANewVolumeProtectedOnlyOnceItIsCommitted) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  edit(cluster, add_volume);
  hand_to(cluster, "west-0");
  cluster.world().etcd("west").faults().down = true;
  hand_to(cluster, "east-0");
  EXPECT_THAT(cluster.fresh_status("east").coverage.unprotected_volumes, Contains("new"));
  cluster.world().etcd("west").faults() = {};
  EXPECT_OK(cluster.catch_up());
}

TEST(Changes, ASourceThatRestartsUnheardDoesNotKnowWhetherANewVolumeIsProtected) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start(kLight));
  edit(cluster, add_volume);
  ASSERT_OK(reload(cluster));
  ASSERT_OK(cluster.catch_up());
  cut_power(cluster, "west");
  cluster.hosts().start("east-0");
  cluster.run_for(8s);
  EXPECT_THAT(cluster.fresh_status("east").coverage.unprotected_volumes, testing::IsEmpty());
  EXPECT_THAT(cluster.fresh_status("east").coverage.unconfirmed_volumes, Contains("new"));

  edit(cluster, [](config::Config& file) {
    file.shards.at("s0").volumes.push_back({"newer", 64 * kKiB, "newer"});
  });
  hand_to(cluster, "east-0");
  EXPECT_THAT(cluster.fresh_status("east").coverage.unprotected_volumes,
              testing::ElementsAre("newer"));
  cluster.hosts().start_the_dead();
  cluster.run_for(3s);
  ASSERT_OK(reload(cluster));
  ASSERT_OK(cluster.catch_up());
  EXPECT_THAT(cluster.fresh_status("east").coverage.unconfirmed_volumes, testing::IsEmpty());
}

TEST(Changes, ADrillRefusesAVolumeThatJoinedAfterItsCut) {
  Cluster cluster(1, {.east_nodes = 1, .west_nodes = 1, .shards = 1, .history_window = 30s});
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(2s);
  const Nanos before = cluster.console("west").env().clock.wall();
  edit(cluster, add_volume);
  ASSERT_OK(reload(cluster));
  ASSERT_OK(cluster.catch_up());
  inspect::SiteDrill drill(cluster.console("west").env(), cluster.config(), "west");
  std::optional<Result<inspect::DrillStatus>> started;
  drill.start(before, [&](auto status) { started = std::move(status); });
  ASSERT_OK(cluster.await("the drill", [&] { return started.has_value(); }));
  ASSERT_OK(*started);
  auto open = [&](const std::string& volume) {
    return cluster.hosts().node("west-0")->open((*started)->export_name("s0", volume));
  };
  EXPECT_OK(open("s0.log"));
  EXPECT_FALSE(open("new"));
}

// withhold-stale-volumes
TEST(Changes, AVolumeThatADetachedShardsImageLacksIsWithheldWhenItIsAddedAgain) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start(kLight));
  edit(cluster, add_volume);
  hand_to(cluster, "east-0");
  cluster.machine("east-0").kill();
  cluster.run_for(3s);
  admin::Desk desk = cluster.desk();
  ASSERT_OK(admin::detach(desk, {"s0"}, true));
  cluster.run_for(1s);
  cluster.oracle().expect_handover(true);
  cluster.console("west").begin_promotion();
  ASSERT_OK(cluster.await_command("west"));
  restart_on_the_file(cluster, "west-0");
  cluster.run_for(notes::kPatienceWithStandby + 2s);
  EXPECT_OK(cluster.hosts().node("west-0")->open("new@stale"));
  EXPECT_OK(cluster.oracle().verdict());
}

TEST(Changes, APromotionGoesBackPastTheRemovalOfAVolume) {
  const config::Config without =
      config_of({.east_nodes = 1, .west_nodes = 1, .shards = 1, .history_window = 30s});
  config::Config with = without;
  add_volume(with);
  Cluster cluster(1, with);
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(2s);
  const Nanos before = cluster.console("west").env().clock.wall();
  cluster.traffic().client("east", "new").write({0, 0, 512}, true);
  cluster.traffic().client("east", "new").stay_away();
  cluster.run_for(2s);
  cluster.edit(without);
  ASSERT_OK(reload(cluster));
  ASSERT_OK(promote_west_at(cluster, before));
  EXPECT_OK(cluster.read_back("west"));
}

// zero-a-later-growth-again
TEST(Changes, APromotionThatGoesBackPastAGrowthServesZeroesThere) {
  Cluster cluster(1, {.east_nodes = 1, .west_nodes = 1, .shards = 1, .history_window = 30s});
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(2s);
  const Nanos before = cluster.console("west").env().clock.wall();
  const std::uint64_t size = cluster.config().shards.at("s0").volumes[1].size;
  edit(cluster, grow);
  hand_to(cluster, "west-0");
  const auto file = cluster.machine("west-0").disk().open(folder_of("s0") + "/volumes/s0.data",
                                                          env::OpenMode::kExisting);
  ASSERT_OK(file);
  ASSERT_OK((*file)->write(size, "left from another epoch"));
  ASSERT_OK(reload(cluster));
  ASSERT_OK(cluster.catch_up());
  ASSERT_OK(promote_west_at(cluster, before));
  EXPECT_OK(cluster.read_back("west"));
}

// date-a-volume-before-it-is-stored
TEST(Changes, AVolumeIsLackingInThePastFromItsFirstCommitOn) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  const std::uint64_t before = cluster.oracle().committed_cut();
  edit(cluster, add_volume);
  hand_to(cluster, "west-0");
  ASSERT_OK(cluster.hosts().hand("east-0"));
  admin::proto::ShardStatus status;
  ASSERT_TRUE(cluster.world().run_until([&] {
    status = first_shard_of(cluster, "west-0");
    return status.is_in_step() && status.pending_volumes().empty() &&
           status.incomplete_volumes().empty();
  }));
  const status::Coverage coverage = status::coverage_of(cluster.config(), {}, {&status});
  EXPECT_THAT(coverage.lacking_at(cluster.config(), before), Contains("new"));
}

// withhold-what-the-command-does-not-know
TEST(Changes, APromotionWithAnOlderFileStillWithholdsAWholeDatabase) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start(kLight));
  const config::Config older = cluster.config();
  const Part added{"new", "s0", {{"new", 4 * kMiB, "s1"}}};
  cluster.prefill("east-0", added, fresh_bytes(cluster.world().random(), 4 * kMiB));
  edit(cluster,
       [&](config::Config& file) { file.shards.at("s0").volumes.push_back(added.volumes[0]); });
  cluster.network().between_sites().bytes_per_second = 500'000;
  for (const char* node : {"west-0", "west-1", "east-0"}) hand_to(cluster, node);
  ASSERT_OK(cluster.await("a cut with part of it", [&] {
    return !cluster.console("west").status().coverage.unprotected_volumes.empty();
  }));
  cluster.oracle().expect_handover(true);
  const admin::Promotion promotion(cluster.console("west").env(), older, {.site = "west"},
                                   {[](const auto&) { return true; }, [](const auto&) {}});
  cluster.run_for(2s);
  EXPECT_OK(cluster.hosts().node("west-1")->open("s1.log@stale"));
  EXPECT_OK(cluster.oracle().verdict());
}

// a-removed-node-owns-nothing
TEST(Changes, ANodeThatMissedARemovalAndThePromotionStillTakesTheConfig) {
  Cluster cluster(1, {.east_nodes = 1, .west_nodes = 4, .shards = 4});
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(3s);
  for (const char* node : {"west-1", "west-3"}) cluster.machine(node).kill();
  cluster.hosts().install("west-3", false);
  cluster.run_for(4s);
  edit(cluster, [](config::Config& file) {
    file.shards.at("s3").home["west"] = "west-0";
    file.nodes.erase("west-3");
  });
  ASSERT_OK(reload(cluster));
  cluster.run_for(3s);
  cut_power(cluster, "east");
  ASSERT_OK(cluster.promote("west"));
  cluster.hosts().start("west-1");
  EXPECT_OK(cluster.await("its config", [&] {
    return cluster.hosts().host("west-1") != nullptr &&
           !cluster.hosts().is_behind_the_file("west-1");
  }));
}

// verify-only-what-the-cut-has
TEST(Changes, VerifyLeavesOutWhatThePromotedCutDoesNotServe) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  edit(cluster, grow);
  hand_to(cluster, "west-0");
  cluster.network().partition("east", "west");
  hand_to(cluster, "east-0");
  Client& client = cluster.traffic().client("east", "s0");
  client.reconnect();
  cluster.run_for(1s);
  client.write({1, client.part().volumes[1].size - 512, 512}, true);
  cluster.traffic().burst(client, 2 * kMiB);  // That pushes it into the file.
  cluster.run_for(1s);
  cluster.oracle().expect_handover(true);
  ASSERT_OK(cluster.promote("west"));
  cluster.network().heal_all();
  ASSERT_OK(cluster.rejoin("east"));
  cluster.run_for(3s);
  std::optional<inspect::Outcome> outcome;
  const inspect::Verification verification(
      cluster.console("west").env(), cluster.config(), {}, {},
      {[](const inspect::Finding& found) { ADD_FAILURE() << "it differs at " << found.offset; },
       [&](inspect::Outcome given) { outcome = std::move(given); }});
  ASSERT_OK(cluster.await("the verify", [&] { return outcome.has_value(); }));
  EXPECT_THAT(outcome->problems, testing::IsEmpty());
}

// each-rejoin-is-new
TEST(Changes, AnOlderCopyOfARejoiningDiskIsComparedAfresh) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  const auto old = cluster.machine("east-0").disk().snapshot();
  cluster.run_for(1s);
  ASSERT_OK(cluster.catch_up());
  cluster.oracle().expect_handover(true);
  ASSERT_OK(cluster.promote("west"));
  cluster.run_for(1s);
  ASSERT_OK(cluster.rejoin("east"));
  ASSERT_TRUE(cluster.world().run_until([&] {
    const auto shard = first_shard_of(cluster, "west-0");
    return shard.is_connected() && shard.is_by_reference() && !shard.has_compared();
  }));
  cluster.hosts().restore("east-0", old);
  cluster.hosts().start("east-0");
  EXPECT_OK(cluster.catch_up());
}

TEST(Changes, ADetachedShardThatMissedTheRejoinIsNotLeftFenced) {
  Cluster cluster(1, {.east_nodes = 2, .west_nodes = 2, .shards = 2, .standby_copies = 1});
  ASSERT_OK(cluster.start(kLight));
  cluster.oracle().expect_handover(true);
  ASSERT_OK(cluster.promote("west"));
  cluster.run_for(1s);
  cluster.machine("east-1").pause();
  cluster.machine("west-1").kill();
  cluster.run_for(4s);
  ASSERT_OK(cluster.rejoin("east"));
  admin::Desk desk = cluster.desk();
  ASSERT_OK(admin::detach(desk, {"s1"}, true));
  cluster.run_for(2s);
  cluster.console("east").begin_promotion();
  std::ignore = cluster.await_command("east");
  cluster.machine("east-1").kill();
  cluster.network().partition("east-1", "east-0");
  cluster.world().etcd("east").faults().unreachable_from.insert("east-1");
  cluster.network().partition("east-1", "east-operator");
  cluster.hosts().start("east-1");
  cluster.run_for(2s);
  cluster.network().heal_all();
  cluster.world().etcd("east").faults() = {};
  cluster.run_for(notes::kPatienceWithStandby + 3s);
  EXPECT_FALSE(cluster.hosts().node("east-1")->open("s1.log"));
  EXPECT_OK(cluster.hosts().node("east-1")->open("s1.log@stale"));
}

TEST(Changes, ANodeThatIsStoppingDoesNotConfirmARejoin) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  cluster.oracle().expect_handover(true);
  ASSERT_OK(cluster.promote("west"));
  cluster.run_for(2s);
  cluster.world().etcd("east").faults().latency = {900ms, 900ms};
  cluster.hosts().stop("east-0");
  EXPECT_FALSE(cluster.rejoin("east"));
}

TEST(Changes, ASiteWithoutMembersIsNotPromotableAndGetsThemBack) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  cluster.machine("east-0").kill();
  cluster.run_for(1s);
  // The leader keeps the last member, but an earlier release may have left this record.
  fake::Etcd& etcd = cluster.world().etcd("west");
  wire::SiteRecord record = wire::parse_record(etcd.get(site::kRecordKey).value).value();
  wire::remove_member(record, wire::shard_id("s0"));
  cluster.machine("west-0").kill();
  etcd.put(site::kRecordKey, record.SerializeAsString());
  cluster.hosts().start("west-0");
  cluster.run_for(5s);
  EXPECT_THAT(cluster.fresh_status("west").coverage.outside_shards, Contains("s0"));
  EXPECT_FALSE(cluster.fresh_status("west").is_promotable);
  cluster.hosts().start("east-0");
  EXPECT_OK(cluster.catch_up());
}

}  // namespace
}  // namespace tidemark::simulator
