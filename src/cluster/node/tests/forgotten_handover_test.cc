// A handover that the standby never had: etcd forgets it, or a promotion ends it.
#include "node/tests/handover_rig.h"
#include "notes/twin_file.h"
#include "simulator/commands.h"

namespace tidemark::node {
namespace {

using mirror::ShardKey;
using testing::HasSubstr;

constexpr simulator::Shape kUnconfirmed{
    .shards = 1, .source_copies = 2, .start_unconfirmed = true, .move_after = 1s};

bool knows_the_heir(HandoverRig& rig, const std::string& node) {
  return rig.hosts().node(node) != nullptr &&
         wire::owner_number(rig.hosts().node(node)->record().epoch(), "s0") == 1;
}

bool comes_to_serve(HandoverRig& rig, const std::string& node) {
  return rig.world().run_until([&] { return rig.serves(node); }, 12s);
}

// Only the votes of east-1 and east-2, and perhaps the state of east-1, show the handover. The site
// is down.
Status forget_a_decided_handover(HandoverRig& rig) {
  TRY(rig.start());
  rig.machine("east-0").kill();
  const auto before = rig.etcd().snapshot();
  rig.at_the_swap([&] { rig.network().partition("east", "west"); });
  if (!rig.world().run_until([&] { return knows_the_heir(rig, "east-1"); }, 30s)) {
    return fail("it was not handed over");
  }
  cut_power(rig, "east");
  rig.run_for(100ms);  // A write of the site's record may be on its way.
  rig.etcd().roll_back(before);
  return {};
}

// The site went down before any vote. Gives etcd as it was then.
Result<fake::Etcd::Snapshot> cut_power_at_the_swap(HandoverRig& rig) {
  TRY(rig.start());
  rig.machine("east-0").kill();
  rig.at_the_swap([&] { cut_power(rig, "east"); });
  TRY(rig.await("the swap", [&] { return rig.key().state() == ShardKey::HANDING_OVER; }));
  rig.etcd().restart_all();
  return rig.etcd().snapshot();
}

void expect_no_loss(HandoverRig& rig, const std::string& owner) {
  rig.network().heal_all();
  rig.hosts().start_the_dead();
  ASSERT_OK(rig.await_serving(owner));
  ASSERT_OK(rig.await_movable());
  EXPECT_OK(rig.catch_up());
  EXPECT_FALSE(rig.has_set_aside(owner));
}

// claim-before-answering, a-break-of-etcd-needs-a-vote
TEST(ForgottenHandover, AnOldOwnerDoesNotUnsealOnItsOwnVote) {
  HandoverRig rig(1, kUnconfirmed);
  ASSERT_OK(forget_a_decided_handover(rig));
  rig.network().heal_all();
  rig.hosts().start("east-0");
  EXPECT_FALSE(comes_to_serve(rig, "east-0"));
  ASSERT_OK(rig.confirm("east"));
  EXPECT_FALSE(comes_to_serve(rig, "east-0"));
  EXPECT_THAT(rig.status_on("east-0").value().problem(),
              testing::AllOf(HasSubstr("waits for east-1 to vote"), HasSubstr("--trust-etcd")));
  expect_no_loss(rig, "east-1");
}

// a-voter-stores-its-vote, vote-on-a-handover
TEST(ForgottenHandover, TheThirdVoterAloneRemembersIt) {
  HandoverRig rig(1, kUnconfirmed);
  ASSERT_OK(forget_a_decided_handover(rig));
  for (const char* node : {"east-0", "east-2"}) rig.hosts().start(node);
  EXPECT_FALSE(comes_to_serve(rig, "east-0"));
  EXPECT_TRUE(knows_the_heir(rig, "east-0"));
}

// a-break-of-etcd-needs-the-local-copy
TEST(ForgottenHandover, AThirdWhoseDiskWasPutBackTooDoesNotVoteForTheOldOwner) {
  HandoverRig rig(1, kUnconfirmed);
  ASSERT_OK(rig.start());
  rig.machine("east-0").kill();
  const auto backup = rig.etcd().snapshot();
  const auto disk = rig.machine("east-2").disk().snapshot();
  rig.at_the_swap([&] { rig.network().partition("east", "west"); });
  ASSERT_OK(rig.await_serving("east-1"));
  rig.run_for(2s);
  cut_power(rig, "east");
  rig.run_for(100ms);
  rig.etcd().roll_back(backup);
  rig.hosts().restore("east-2", disk);
  for (const char* node : {"east-0", "east-2"}) rig.hosts().start(node);
  EXPECT_FALSE(comes_to_serve(rig, "east-0"));
  expect_no_loss(rig, "east-1");
}

TEST(ForgottenHandover, OneThatWasDecidedOnOneVoteOutlastsABackupOfEtcd) {
  HandoverRig rig(1, {.east_nodes = 4, .shards = 1, .source_copies = 2, .move_after = 2s});
  ASSERT_OK(rig.start());
  rig.machine("east-2").kill();
  rig.run_for(10s);
  const auto backup = rig.etcd().snapshot();
  rig.network().partition("east", "west");
  rig.machine("east-0").kill();
  rig.run_for(25s);
  ASSERT_OK(rig.confirm("east"));
  ASSERT_OK(rig.await_serving("east-1"));
  rig.run_for(2s);
  cut_power(rig, "east");
  rig.run_for(1s);
  rig.etcd().roll_back(backup);
  rig.network().heal_all();
  for (const char* node : {"east-0", "east-2"}) rig.hosts().start(node);
  EXPECT_FALSE(rig.world().run_until([&] { return rig.serves("east-0"); }, 30s));
  expect_no_loss(rig, "east-1");
}

// a-blank-voter-abstains
TEST(ForgottenHandover, AnEmptiedThirdDoesNotVoteForTheOldOwner) {
  HandoverRig rig(1, kUnconfirmed);
  ASSERT_OK(forget_a_decided_handover(rig));
  rig.hosts().wipe("east-2");
  for (const char* node : {"east-0", "east-2"}) rig.hosts().start(node);
  EXPECT_FALSE(comes_to_serve(rig, "east-0"));
  expect_no_loss(rig, "east-1");
}

TEST(ForgottenHandover, NorDoesOneThatHasLostOnlyItsVotes) {
  HandoverRig rig(1, kUnconfirmed);
  ASSERT_OK(forget_a_decided_handover(rig));
  for (const char* path : {"/data/owners", "/data/owners.twin"}) {
    ASSERT_OK(rig.machine("east-2").disk().remove(path));
  }
  for (const char* node : {"east-0", "east-2"}) rig.hosts().start(node);
  EXPECT_FALSE(comes_to_serve(rig, "east-0"));
  expect_no_loss(rig, "east-1");
}

// a-vote-outweighs-the-operator
TEST(ForgottenHandover, AnOwnerThatVotedForItsHeirTakesNoOperatorsWord) {
  HandoverRig rig(1, kUnconfirmed);
  ASSERT_OK(rig.start());
  const auto before = rig.etcd().snapshot();
  const auto disk = rig.machine("east-0").disk().snapshot();
  rig.at_the_swap([&] { rig.network().partition("east", "west"); });
  ASSERT_OK(rig.order());
  ASSERT_OK(rig.await_serving("east-1"));
  cut_power(rig, "east");
  rig.run_for(100ms);
  rig.etcd().roll_back(before);
  // Of the handover, the old owner keeps only its vote.
  fake::Disk& own = rig.machine("east-0").disk();
  rig.machine("east-0").restart();
  const Bytes votes = notes::read_twins(own, "/data/owners").value();
  rig.hosts().restore("east-0", disk);
  rig.machine("east-0").restart();
  ASSERT_OK(notes::write_twins(own, "/data/owners", votes));
  rig.hosts().start("east-0");
  rig.run_for(8s);
  ASSERT_OK(rig.confirm("east", /*trusts_etcd=*/true));
  EXPECT_FALSE(comes_to_serve(rig, "east-0"));
  EXPECT_THAT(rig.status_on("east-0").value().problem(), HasSubstr("handed over to east-1"));
}

// an-emptied-disk-needs-a-vote
TEST(ForgottenHandover, AnEmptiedOwnerOfAShardThatTheStandbyNeverSawDoesNotServe) {
  simulator::Shape shape = kUnconfirmed;
  shape.east_nodes = 4;
  HandoverRig rig(1, shape);
  const auto empty = rig.etcd().snapshot();
  ASSERT_OK(rig.start());
  for (const char* node : {"east-0", "east-1", "east-2"}) rig.network().partition(node, "west");
  config::Config file = rig.config();
  simulator::add_shard(file, shape, "s1").home = file.shards.at("s0").home;
  rig.edit(file);
  {
    admin::Desk desk = rig.desk();
    ASSERT_OK(rig.hosts().reload(desk));
  }
  ASSERT_OK(rig.await_serving("east-0", "s1"));
  rig.run_for(5s);
  cut_power(rig, "east");
  rig.hosts().wipe("east-0");
  rig.etcd().roll_back(empty);
  rig.network().heal_all();
  rig.hosts().start("east-0");
  EXPECT_FALSE(rig.world().run_until([&] { return rig.serves("east-0", "s1"); }, 20s));
  EXPECT_THAT(rig.status_on("east-0", "s1").value().problem(), HasSubstr("to vote"));
}

TEST(ForgottenHandover, OnlyOneOfTwoRivalsWins) {
  for (int round = 0; round < 32; ++round) {
    SCOPED_TRACE(round);
    const int step = round / 2;
    const bool are_parted = round % 2 == 0;  // Only the heir can then win before they meet again.
    HandoverRig rig(step + 1, kUnconfirmed);
    ASSERT_OK(rig.start());
    rig.machine("east-0").pause();
    const auto before = rig.etcd().snapshot();
    for (const char* node : {"east-1", "east-2"}) rig.machine(node).timing().disk = 3ms;
    rig.at_the_swap(
        [&] {
          rig.network().partition("east", "west");
          if (are_parted) rig.network().partition("east-0", "east-1");
          rig.etcd().roll_back(before);
          rig.machine("east-0").resume();
        },
        step * 8ms);
    ASSERT_OK(rig.await("the race", [&] { return !rig.machine("east-0").is_paused(); }));
    if (!are_parted) {
      ASSERT_OK(
          rig.await("an owner", [&] { return rig.serves("east-0") || rig.serves("east-1"); }));
    }
    rig.run_for(3s);
    rig.network().heal_all();
    ASSERT_OK(rig.await_movable());
    EXPECT_OK(rig.catch_up());
  }
}

TEST(ForgottenHandover, AnOldOwnerThatItsHeirHasFedDoesNotServe) {
  HandoverRig rig(1, kUnconfirmed);
  ASSERT_OK(rig.start());
  const auto before = rig.etcd().snapshot();
  ASSERT_OK(rig.order());
  ASSERT_OK(rig.await_serving("east-1"));
  ASSERT_OK(rig.await_movable());
  rig.network().partition("east", "west");
  cut_power(rig, "east");
  rig.etcd().roll_back(before);
  for (const char* node : {"east-0", "east-2"}) rig.hosts().start(node);
  EXPECT_FALSE(comes_to_serve(rig, "east-0"));
  expect_no_loss(rig, "east-1");
}

// no-vote-on-a-doubted-handover, a-later-claim-ends-a-handover
TEST(ForgottenHandover, NoHeirWinsFromASealThatItsOwnerHasGonePast) {
  for (const bool trusts_etcd : {false, true}) {
    SCOPED_TRACE(trusts_etcd);
    HandoverRig rig(1, kUnconfirmed);
    const auto handing_over = cut_power_at_the_swap(rig);
    ASSERT_OK(handing_over);
    for (const char* node : {"east-0", "east-2"}) rig.hosts().start(node);
    ASSERT_OK(rig.await("its claim", [&] {
      return causes_of(rig.fresh_status("east")).contains("waits for east-1 to vote");
    }));
    ASSERT_OK(rig.confirm("east", /*trusts_etcd=*/true));
    ASSERT_OK(rig.await_serving("east-0"));
    rig.network().partition("east", "west");
    rig.run_for(2s);
    rig.hosts().start("east-0");  // It dies amid a second claim.
    ASSERT_OK(
        rig.await("a new run", [&, run = rig.key().run()] { return rig.key().run() != run; }));
    rig.machine("east-0").power_cut();
    rig.etcd().roll_back(*handing_over);
    rig.hosts().start("east-1");
    rig.run_for(2s);
    ASSERT_OK(rig.confirm("east", trusts_etcd));
    rig.run_for(10s);
    EXPECT_FALSE(knows_the_heir(rig, "east-1"));
    expect_no_loss(rig, "east-0");
  }
}

TEST(ForgottenHandover, OneThatAPowerCutInterruptedNeedsNoOperator) {
  HandoverRig rig;
  ASSERT_OK(cut_power_at_the_swap(rig));
  expect_no_loss(rig, "east-0");
}

TEST(ForgottenHandover, OneThatAPowerCutInterruptedGoesOnIfTheOperatorVouchesForEtcd) {
  HandoverRig rig;
  ASSERT_OK(cut_power_at_the_swap(rig));
  for (const char* node : {"east-1", "east-2"}) rig.hosts().start(node);
  EXPECT_FALSE(comes_to_serve(rig, "east-1"));
  EXPECT_THAT(causes_of(rig.fresh_status("east")), HasSubstr("--trust-etcd"));
  ASSERT_OK(rig.confirm("east", /*trusts_etcd=*/true));
  ASSERT_OK(rig.await_serving("east-1"));
  expect_no_loss(rig, "east-1");
}

TEST(ForgottenHandover, OneThatNobodyVouchesForDoesNotBarTheRestoreOfItsOwner) {
  HandoverRig rig;
  ASSERT_OK(cut_power_at_the_swap(rig));
  rig.hosts().wipe("east-0");
  rig.hosts().start_the_dead();
  rig.run_for(5s);
  simulator::Mayhem mayhem(rig);
  mayhem.rolled_back_etcds.insert("east");  // So its operator does not vouch for etcd.
  mayhem.chores.calm_down();
  mayhem.chores.begin([&](simulator::Chore& chore) { restore_source(mayhem, chore); });
  ASSERT_OK(rig.await("the restore", [&] { return mayhem.chores.check_all_done().has_value(); }));
  EXPECT_OK(rig.await_serving("east-0"));
  EXPECT_OK(rig.catch_up());
}

TEST(ForgottenHandover, AnHeirThatHasServedKeepsTheShard) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  rig.network().isolate("east-0");
  rig.etcd().faults().unreachable_from = {"east-0"};
  const auto before = rig.etcd().snapshot();
  rig.traffic().client("east", "s0").write({.length = 512}, true);
  ASSERT_OK(rig.await_serving("east-1"));
  rig.traffic().start(simulator::kLight);
  rig.run_for(2s);
  rig.etcd().faults().unreachable_from = {"east-0", "east-1", "east-2"};
  rig.etcd().roll_back(before);
  rig.network().heal_all();
  rig.hosts().start("east-0");
  rig.etcd().faults().unreachable_from.erase("east-0");
  rig.run_for(5s);
  rig.etcd().faults().unreachable_from.clear();
  ASSERT_OK(rig.await_movable());
  EXPECT_TRUE(rig.serves("east-1"));
  EXPECT_OK(rig.catch_up());
}

// keep-the-writes-of-a-deposed-copy
TEST(UnfinishedHandover, ARejoinSetsAsideWhatNoOwnerCanSalvage) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  const Bytes last(4 * kKiB, 'x');
  rig.traffic().client("east", "s0").write_bytes({0, 0, last.size()}, last, true);
  ASSERT_OK(rig.catch_up());
  rig.at_the_swap([&] { rig.machine("east-1").power_cut(); });
  ASSERT_OK(rig.order());
  rig.run_for(3s);
  cut_power(rig, "east");
  ASSERT_OK(rig.promote("west"));
  rig.traffic().client("west", "s0").write({0, 0, last.size()}, true);
  rig.hosts().start_the_dead();
  rig.run_for(5s);
  ASSERT_OK(rig.rejoin("east"));
  ASSERT_OK(rig.catch_up());
  const fake::Disk& disk = rig.machine("east-0").disk();
  EXPECT_OK(rig.await("the write to be set aside", [&] {
    const auto* file = disk.peek("/data/shards/s0/salvage/epoch-1-unpromoted/s0.log.changes");
    Bytes kept(last.size(), '\0');
    if (file != nullptr) file->read_synced(0, kept);
    return kept == last;
  }));
}

}  // namespace
}  // namespace tidemark::node
