// A takeover saved the lost disk's last writes, so the oracle's promises hold throughout.
#include <gmock/gmock.h>

#include "notes/etcd_note.h"
#include "restore/tests/rig.h"
#include "ship/protocol.h"
#include "undo/protocol.h"
#include "wire/pack.h"

namespace tidemark::restore {
namespace {

using config::Mirrors;
using testing::HasSubstr;

Status start_mirrored(Rig& rig) {
  TRY(rig.cluster().start());
  rig.cluster().run_for(2s);
  return rig.await("mirrors", [&] { return rig.cluster().fresh_status("east").exposures.empty(); });
}

void expect_nothing_is_lost(Rig& rig) {
  ASSERT_OK(rig.cluster().read_back("east"));
  rig.cluster().run_for(1s);
  ASSERT_OK(rig.cluster().catch_up());
  ASSERT_OK(rig.cluster().promote("west"));
  EXPECT_FALSE(rig.cluster().oracle().began_with_loss(rig.cluster().oracle().epoch()));
}

TEST(Lossless, AnEmptyDiskIsRebuiltWhileCutsGoOn) {
  Rig rig(1, Mirrors::kOn, 9 * kMiB);
  ASSERT_OK(start_mirrored(rig));
  rig.lose_disk("east-1");
  rig.cluster().run_for(3s);
  EXPECT_FALSE(rig.open("s1.log"));
  rig.begin(false);
  Nanos longest_lag{};
  ASSERT_OK(rig.await("the restore", [&] {
    const status::SiteStatus& standby = rig.cluster().console("west").status();
    EXPECT_TRUE(standby.is_promotable);
    longest_lag = std::max(longest_lag, standby.lag.value_or(1h));
    return !rig.is_busy();
  }));
  ASSERT_OK(rig.await_outcome());
  EXPECT_LT(longest_lag, 1s);
  EXPECT_EQ(rig.plan().shards.size(), 1);
  expect_nothing_is_lost(rig);
}

TEST(Lossless, OutlastsAStallOfEtcd) {
  Rig rig(1, Mirrors::kOn);
  ASSERT_OK(start_mirrored(rig));
  rig.lose_disk("east-1");
  rig.cluster().run_for(3s);
  fake::EtcdFaults& faults = rig.cluster().world().etcd("east").faults();
  const fake::Delay usual = std::exchange(faults.latency, {1200ms, 1200ms});
  rig.cluster().world().after(3s, [&] { faults.latency = usual; });
  ASSERT_OK(rig.restore(false));
  expect_nothing_is_lost(rig);
}

// No cut commits until all of the tail has crossed.
TEST(Lossless, WaitsForATailThatCrossesSlowly) {
  Rig rig(1, Mirrors::kOn, 9 * kMiB);
  ASSERT_OK(start_mirrored(rig));
  rig.cluster().network().between_sites().bytes_per_second = 30 * kKiB;
  rig.run_for(3s);
  rig.stop_clients();
  rig.lose_disk("east-1");
  rig.run_for(3s);
  rig.begin(false);
  ASSERT_OK(rig.await("a plan", [&] { return !rig.is_busy() || !rig.plan().is_empty(); }));
  ASSERT_FALSE(rig.plan().is_empty());
  EXPECT_EQ(rig.plan().shards.front().loses_because, "");
}

// The last writes of s1 are saved, but its stand-in waits for `confirm --trust-etcd`.
Status lose_a_disk_and_restart_the_site(Rig& rig) {
  simulator::Cluster& cluster = rig.cluster();
  TRY(start_mirrored(rig));
  TRY(cluster.catch_up());
  cluster.network().partition("east", "west");
  // The disk goes before a cut of its own holds the write: the tails would keep such a cut, and it
  // needs nobody's word.
  bool is_answered = false;
  cluster.traffic().client("east", "s1.data").write({0, 70'000, 100}, true, [&] {
    is_answered = true;
  });
  if (!cluster.world().run_until([&] { return is_answered; }, 1s)) return fail("no answer came");
  rig.hosts().wipe("east-1");
  rig.run_for(5s);
  for (const std::string& node : cluster.config().nodes_of("east")) cluster.machine(node).kill();
  cluster.world().etcd("east").restart_all();
  cluster.network().heal_all();
  rig.hosts().start_the_dead();
  rig.run_for(5s);
  return {};
}

TEST(Lossless, AnotherShardsBacklogDoesNotProlongTheWaitForAStandInThatCannotShip) {
  Rig rig(1, Mirrors::kOn);
  simulator::Cluster& cluster = rig.cluster();
  ASSERT_OK(lose_a_disk_and_restart_the_site(rig));
  // The backlog drains at its host. On a slow link it would keep the standby's answers back too.
  cluster.machine("east-0").timing().background_job = {8s, 8s};
  for (std::uint64_t write = 0; write < 40; ++write) {
    cluster.traffic().client("east", "s0").write({0, write % 8 * 8 * kKiB, 8 * kKiB}, false);
    rig.run_for(25ms);
  }
  rig.begin(false);
  rig.run_for(35s);
  EXPECT_FALSE(rig.is_busy());
}

TEST(Lossless, APlanNamesTheWordThatWouldShipTheSavedWrites) {
  Rig rig(1, Mirrors::kOn);
  simulator::Cluster& cluster = rig.cluster();
  ASSERT_OK(lose_a_disk_and_restart_the_site(rig));
  rig.begin(false);
  rig.run_for(40s);
  EXPECT_FALSE(rig.await_outcome());
  ASSERT_FALSE(rig.plan().is_empty());
  EXPECT_THAT(rig.plan().shards.front().loses_because,
              HasSubstr("`tidemark confirm --trust-etcd`"));
  ASSERT_OK(cluster.confirm("east", /*trusts_etcd=*/true));
  ASSERT_OK(rig.restore(false));
  expect_nothing_is_lost(rig);
}

void put_note(Rig& rig, std::uint64_t incarnation, std::uint64_t era) {
  mirror::proto::StoredNote note;
  note.set_format(notes::kStoredNoteFormat);
  note.set_epoch(1);
  *note.mutable_position() = ship::to_wire(store::Position{incarnation, ship::start_of_era(era)});
  rig.cluster().world().etcd("east").put("shards/s1", note.SerializeAsString());
}

// As release 0.1.0 left it, if the owner died before it had named an heir.
TEST(Lossless, IsNotBlockedByARevocationThatNoHeirFollowed) {
  Rig rig(1, Mirrors::kOn);
  ASSERT_OK(start_mirrored(rig));
  rig.lose_disk("east-1");
  rig.cluster().run_for(3s);
  put_note(rig, 0, 1);
  ASSERT_OK(rig.restore(false));
  expect_nothing_is_lost(rig);
}

TEST(Lossless, GivesWayToANewPlanIfSomeoneKnowsOfLaterWrites) {
  Rig rig(1, Mirrors::kOn);
  ASSERT_OK(start_mirrored(rig));
  rig.lose_disk("east-1");
  rig.cluster().run_for(3s);
  put_note(rig, 7, 2);
  rig.stop_clients();
  EXPECT_EQ(rig.restore(false).error().message, "not confirmed");
  EXPECT_FALSE(rig.open("s1.log"));
  ASSERT_OK(rig.restore(true));
  EXPECT_TRUE(rig.plan().loses_writes());
  EXPECT_TRUE(rig.open("s1.log"));
}

void cut_off_and_lose_east_0(Rig& rig) {
  simulator::Cluster& cluster = rig.cluster();
  cluster.network().partition("east-0", "east");
  cluster.world().etcd("east").faults().unreachable_from.insert("east-0");
  cluster.traffic().burst(cluster.traffic().client("east", "s0"), 700 * kKiB);
  rig.run_for(1500ms);
  rig.hosts().wipe("east-0");
  cluster.network().heal_all();
  cluster.world().etcd("east").faults() = {};
  rig.lose_disk("east-0");
  rig.run_for(3s);
}

// ship-only-what-is-answerable
TEST(Lossless, FollowsABurstThatWasNeverAnswered) {
  Rig rig(1, Mirrors::kOn);
  ASSERT_OK(start_mirrored(rig));
  ASSERT_OK(rig.cluster().catch_up());
  cut_off_and_lose_east_0(rig);
  ASSERT_OK(rig.restore(false));
  expect_nothing_is_lost(rig);
}

// go-on-past-what-was-shipped
TEST(Lossless, IsNotClaimedIfUnansweredWritesWereShippedPastTheSeal) {
  Rig rig(1, Mirrors::kOn);
  bool ships_too_much = false;  // As releases up to 0.2.1 did.
  rig.cluster().network().tap([&](const fake::Network::Route& route, env::Message& message) {
    if (!ships_too_much || route.service != "ship/s0" || route.from != "east-0") return;
    auto sent = wire::unpack<ship::proto::ToStandby>(message.head);
    if (!sent || !sent->has_batch()) return;
    ship::proto::Progress& after = *sent->mutable_batch()->mutable_after();
    after.clear_cut();
    *after.mutable_newest() = after.exact();
    after.mutable_newest()->set_lsn(after.exact().lsn() + 4 * kKiB);
    message.head = sent->SerializeAsString();
  });
  ASSERT_OK(start_mirrored(rig));
  ASSERT_OK(rig.cluster().catch_up());
  ships_too_much = true;
  rig.run_for(200ms);
  cut_off_and_lose_east_0(rig);
  ships_too_much = false;
  ASSERT_OK(rig.restore(true));
  rig.run_for(3s);
  EXPECT_OK(rig.open("s0.log"));
}

Status go_back_by_one_write(Rig& rig) {
  TRY(start_mirrored(rig));
  TRY(rig.cluster().catch_up());
  // Holes do not count as moved, so the stretch that will differ must have none.
  rig.cluster().traffic().client("east", "s1.data").write({0, 64 * kKiB, 64 * kKiB}, true);
  TRY(rig.cluster().catch_up());
  const auto old = rig.cluster().machine("east-1").disk().snapshot();
  rig.cluster().traffic().client("east", "s1.data").write({0, 70'000, 100}, true);
  rig.cluster().run_for(3s);
  rig.lose_disk("east-1", &old);
  return {};
}

TEST(Lossless, AnOldDiskGetsOnlyWhatDiffers) {
  Rig rig(2, Mirrors::kOn);
  ASSERT_OK(go_back_by_one_write(rig));
  ASSERT_OK(rig.restore(false));
  EXPECT_EQ(rig.moved_bytes(), 4 * kKiB);
  expect_nothing_is_lost(rig);
}

TEST(Lossless, NeedsNoRoomAtTheStandby) {
  Rig rig(2, Mirrors::kOn);
  ASSERT_OK(start_mirrored(rig));
  ASSERT_OK(rig.cluster().catch_up());
  rig.lose_disk("east-1");
  for (const std::string& node : rig.cluster().config().nodes_of("west")) {
    fake::Disk& disk = rig.cluster().machine(node).disk();
    disk.faults().capacity = disk.bytes_used() + 3 * rig.cluster().config().journal_size;
  }
  rig.cluster().network().between_sites().bytes_per_second = 100 * kKiB;
  EXPECT_OK(rig.restore(false));
}

TEST(Lossless, TheDataGoesFromNodeToNode) {
  std::uint64_t by_the_operator = 0;
  Rig rig(2, Mirrors::kOn);
  ASSERT_OK(start_mirrored(rig));
  rig.lose_disk("east-1");
  rig.cluster().network().tap([&](const fake::Network::Route& route, env::Message& message) {
    if ((route.from + route.to).contains("operator")) by_the_operator += message.body.size();
  });
  ASSERT_OK(rig.restore(false));
  EXPECT_GT(rig.moved_bytes(), 64 * kKiB);
  EXPECT_EQ(by_the_operator, 0);
  expect_nothing_is_lost(rig);
}

TEST(Lossless, AShardServesThoughTheCommandEndsWhileItsStoreSettles) {
  Rig rig(2, Mirrors::kOn);
  ASSERT_OK(go_back_by_one_write(rig));
  rig.begin(false);
  ASSERT_OK(rig.await("the plan", [&] { return !rig.plan().shards.empty(); }));
  ASSERT_TRUE(rig.cluster().world().run_until([&] { return rig.progress().moved_bytes > 0; }));
  rig.cluster().machine("east-1").timing().background_job = {200ms, 200ms};
  rig.run_for(250ms);
  ASSERT_TRUE(rig.is_busy());
  rig.interrupt();
  rig.cluster().machine("east-1").timing() = {};
  expect_nothing_is_lost(rig);
}

TEST(Lossless, TheDiskThatWasReplacedDoesNotServeAgain) {
  Rig rig(3, Mirrors::kOn);
  ASSERT_OK(start_mirrored(rig));
  rig.cluster().machine("east-1").kill();
  const auto replaced = rig.cluster().machine("east-1").disk().snapshot();
  rig.lose_disk("east-1");
  ASSERT_OK(rig.restore(false));
  rig.cluster().run_for(2s);
  ASSERT_OK(
      rig.await("mirrors", [&] { return rig.cluster().fresh_status("east").exposures.empty(); }));
  rig.lose_disk("east-1", &replaced);
  rig.cluster().run_for(3s);
  EXPECT_FALSE(rig.open("s1.log"));
  ASSERT_OK(rig.restore(false));
  expect_nothing_is_lost(rig);
}

TEST(Lossless, OnlyAnOperatorMayRestore) {
  Rig rig(4, Mirrors::kOn);
  ASSERT_OK(start_mirrored(rig));
  rig.lose_disk("east-1");
  rig.run_for(2s);
  SourceLine line(rig.cluster().machine("east-0").env(), "s1", "east-1");
  const Status begun = rig.order(line, begin_of_s1());
  ASSERT_FALSE(begun);
  EXPECT_THAT(begun.error().message, HasSubstr("only an operator's certificate"));
}

TEST(Lossless, BadOrdersAreRefusedAndTheDiskStaysLost) {
  Rig rig(8, Mirrors::kOn);
  ASSERT_OK(start_mirrored(rig));
  rig.lose_disk("east-1");
  rig.run_for(2s);
  {
    SourceLine line(rig.cluster().console("east").env(), "s1", "east-1");
    auto write = [&](const char* volume, std::uint64_t offset, std::uint64_t length) {
      return rig.send("west-0", "s1", {volume_id(volume), offset, length}, "junk");
    };
    EXPECT_FALSE(write("s1.log", 0, 4));
    ASSERT_OK(rig.order(line, let_send(begin_of_s1(), "west-0")));
    EXPECT_OK(write("s1.log", 0, 4));
    EXPECT_FALSE(write("s1.log", 0, 5));
    EXPECT_FALSE(write("s1.log", 64 * kKiB - 2, 4));
    EXPECT_FALSE(write("s2.log", 0, 4));
    EXPECT_FALSE(rig.send("west-1", "s1", {volume_id("s1.log"), 0, 4}, "junk"));
    EXPECT_FALSE(rig.send("west-0", "s1", {volume_id("s1.log"), 0, 4}, "junk", kTicket + 1));
    proto::Request request;
    request.mutable_finish();
    EXPECT_FALSE(rig.order(line, request));
  }
  rig.run_for(1s);
  EXPECT_FALSE(rig.open("s1.log"));
  ASSERT_OK(rig.restore(false));
  expect_nothing_is_lost(rig);
}

TEST(Lossless, AHealthyGroupIsLeftAloneAndADeadNodeIsNamed) {
  Rig rig(5, Mirrors::kOn);
  ASSERT_OK(start_mirrored(rig));
  ASSERT_OK(rig.restore(true));
  EXPECT_TRUE(rig.plan().shards.empty());
  rig.hosts().wipe("east-1");
  const Status outcome = rig.restore(true);
  ASSERT_FALSE(outcome);
  EXPECT_THAT(outcome.error().message, HasSubstr("s1 on east-1"));
}

TEST(Lossless, TheStandbyCanBePromotedInMidRestoreAndTheSiteRejoins) {
  Rig rig(6, Mirrors::kOn, 9 * kMiB);
  ASSERT_OK(start_mirrored(rig));
  rig.lose_disk("east-1");
  rig.cluster().run_for(3s);
  rig.begin(false);
  ASSERT_OK(rig.await("the plan", [&] { return !rig.plan().shards.empty(); }));
  rig.run_for(100ms);
  ASSERT_OK(rig.cluster().promote("west"));
  EXPECT_FALSE(rig.await_outcome());
  rig.cluster().run_for(3s);
  ASSERT_OK(rig.cluster().rejoin("east"));
  EXPECT_OK(rig.cluster().catch_up());
}

TEST(Lossless, WorksInALaterEpoch) {
  Rig rig(7, Mirrors::kOn);
  ASSERT_OK(start_mirrored(rig));
  for (const char* site : {"west", "east"}) {
    ASSERT_OK(rig.cluster().switch_over(site));
    ASSERT_OK(rig.cluster().catch_up());
  }
  ASSERT_OK(start_mirrored(rig));
  rig.lose_disk("east-1");
  ASSERT_OK(rig.restore(false));
  expect_nothing_is_lost(rig);
}

class LosslessFaults : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, LosslessFaults, testing::Range(0, 60));

TEST_P(LosslessFaults, ASecondRunFinishesTheJob) {
  Rig rig(100 + GetParam(), Mirrors::kOn);
  ASSERT_OK(start_mirrored(rig));
  rig.lose_disk("east-1");
  rig.cluster().run_for(2s);
  rig.begin(false);
  ASSERT_OK(rig.await("the plan", [&] { return !rig.plan().shards.empty(); }));
  const int step = GetParam() / 4;
  rig.run_for(fault_time(step));
  switch (GetParam() % 4) {
    case 0:
      rig.interrupt();
      break;
    case 1:
      rig.cluster().machine("east-1").kill();
      break;
    case 2:
      rig.cluster().machine("east-1").power_cut();
      break;
    default:
      rig.cluster().machine(rig.plan().shards.front().copy).power_cut();
  }
  rig.run_for(1s);
  rig.hosts().start_the_dead();
  ASSERT_OK(rig.await("the first run's end", [&] { return !rig.is_busy(); }));
  rig.run_for(1s);
  ASSERT_OK(rig.restore(false));
  expect_nothing_is_lost(rig);
}

// From the last block on: the flush, the checkpoint, the graft and the new start.
TEST_P(LosslessFaults, APowerCutAtAnyLateDiskOperationLosesNothing) {
  Rig rig(2, Mirrors::kOn);
  ASSERT_OK(go_back_by_one_write(rig));
  rig.begin(false);
  ASSERT_TRUE(rig.cluster().world().run_until([&] { return rig.progress().moved_bytes > 0; }));
  fake::Machine& machine = rig.cluster().machine("east-1");
  machine.disk().crash_after(GetParam(), fake::Crash::kPowerCut);
  rig.cluster().traffic().start();  // Gives the disk more to do once the shard serves.
  ASSERT_OK(rig.await("the power cut", [&] { return !machine.is_running(); }));
  rig.hosts().start("east-1");
  ASSERT_OK(rig.await("the first run's end", [&] { return !rig.is_busy(); }));
  ASSERT_OK(rig.restore(false));
  expect_nothing_is_lost(rig);
}

}  // namespace
}  // namespace tidemark::restore
