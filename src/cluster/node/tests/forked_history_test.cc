// An owner that has lost its shard but reaches the standby, and copies whose histories have forked.
// A comment names the rules that a test holds.
#include "node/tests/copies_rig.h"
#include "node/tests/handover_rig.h"
#include "simulator/commands.h"

namespace tidemark::node {
namespace {

constexpr simulator::Shape kPrompt{.shards = 1, .source_copies = 2, .move_after = 5s};
constexpr std::uint64_t kWriteBytes = 64 * kKiB;

class CutOff : public HandoverRig {
 public:
  explicit CutOff(const simulator::Shape& shape = kPrompt) : HandoverRig(1, shape) {}

  void cut_the_owner_off() {
    traffic().stop();  // Later writes would wait behind one that has to read first.
    run_for(100ms);
    network().partition("east-0", "east");
    etcd().faults().unreachable_from.insert("east-0");
  }
  // The owner has west-1 to itself, and a stand-in has west-0, when it gets a burst of writes.
  Status write_past_the_seal() {
    network().partition("east-0", "west-0");
    for (const char* node : {"east-1", "east-2"}) network().partition(node, "west-1");
    TRY(await("the other copy to lead", [&] { return status_on("west-1")->is_connected(); }));
    run_for(5s);
    cut_the_owner_off();
    TRY(await("a stand-in", [&] { return status_on("west-0")->is_connected(); }));
    fill_most_of_the_journal();
    return {};
  }
  void fill_most_of_the_journal() {
    for (std::uint64_t index = 0; index < 14; ++index) {
      traffic().client("east", "s0").write({1, index % 7 * kWriteBytes, kWriteBytes}, false);
    }
  }
  // More than the old owner did, and over none of that.
  void write_elsewhere() {
    for (int round = 0; round < 24; ++round) {
      traffic().client("east", "s0").write({0, 0, kWriteBytes}, false);
      run_for(50ms);
    }
  }
  void heal() {
    network().heal_all();
    etcd().faults().unreachable_from.clear();
    hosts().start_the_dead();
  }
  Status await_in_step(const std::string& node) {
    return await(node + " to hold a new cut", [&, before = oracle().committed_cut()] {
      const auto status = status_on(node);
      return status && status->is_in_step() && status->committed_cut() > before;
    });
  }
  // Only that copy is left to promote.
  Status promote_the_image_of(const std::string& node) {
    TRY(catch_up());
    simulator::cut_power(*this, "east");
    machine(node == "west-0" ? "west-1" : "west-0").power_cut();
    return promote("west");
  }
};

// ship-only-what-is-answerable
TEST(CutOffOwner, ShipsNothingPastItsSealToTheOtherCopy) {
  CutOff rig;
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.write_past_the_seal());
  ASSERT_OK(rig.await_serving("east-1", "s0", 7s));
  ASSERT_OK(rig.read_back("east"));
  rig.write_elsewhere();
  ASSERT_OK(rig.await_in_step("west-1"));
  rig.heal();
  EXPECT_OK(rig.promote_the_image_of("west-1"));
}

// ship-only-what-is-answerable
TEST(CutOffOwner, DoesNotBarItsHandoverByWhatItShips) {
  CutOff rig;
  ASSERT_OK(rig.start());
  rig.cut_the_owner_off();
  rig.fill_most_of_the_journal();
  ASSERT_OK(rig.await_serving("east-1", "s0", 7s));
  rig.heal();
  EXPECT_OK(rig.promote_the_image_of("west-0"));
}

// ship-only-what-is-answerable
TEST(CutOffOwner, DoesNotStopAnHeirThatReachesTheStandbyLater) {
  CutOff rig;
  ASSERT_OK(rig.start());
  for (const char* node : {"east-1", "east-2"}) rig.network().partition(node, "west");
  rig.cut_the_owner_off();
  rig.fill_most_of_the_journal();
  ASSERT_OK(rig.await_serving("east-1", "s0", 7s));
  rig.heal();
  EXPECT_OK(rig.promote_the_image_of("west-0"));
}

// ship-only-what-is-answerable
TEST(CutOffOwner, LeavesNothingAtACopyThatARestoreDoesNotAsk) {
  CutOff rig({.shards = 1});
  ASSERT_OK(rig.Cluster::start(simulator::kLight));
  ASSERT_OK(rig.await("mirrors", [&] { return rig.key().tails_size() == 2; }));
  rig.run_for(2s);
  ASSERT_OK(rig.write_past_the_seal());
  rig.run_for(5s);
  rig.hosts().wipe("east-0");
  rig.machine("west-1").kill();
  rig.network().heal_all();
  rig.etcd().faults().unreachable_from.clear();
  rig.hosts().start("east-0");
  simulator::Mayhem mayhem(rig);
  mayhem.chores.begin([&](simulator::Chore& chore) { restore_source(mayhem, chore); });
  ASSERT_OK(rig.await("the restore", [&] { return mayhem.chores.check_all_done().has_value(); }));
  ASSERT_OK(rig.read_back("east"));
  rig.write_elsewhere();
  rig.heal();
  EXPECT_OK(rig.promote_the_image_of("west-1"));
}

class ForkedCopy : public CopiesRig {
 protected:
  void write_often(const std::string& volume, const Bytes& content, int times) {
    while (times-- > 0) ASSERT_OK(write("east", volume, content));
    run_for(2s);
  }
  // Only west-1 has the source's last writes, and is away when the whole source goes back to
  // before them.
  void fork(int lost_writes, bool with_commits = true) {
    group.file.failover.start_unconfirmed = true;
    start_all();
    write_often("s0.log", mail, 1);
    if (!with_commits) group.world.etcd("west").faults().unreachable_from = {"west-0", "west-1"};
    group.machine("west-0").pause();
    group.world.network().isolate("west-0");
    run_for(5s);
    const auto etcd = group.world.etcd("east").snapshot();
    std::map<std::string, fake::Disk::Snapshot> disks;
    for (const std::string& node : group.file.nodes_of("east")) {
      disks.emplace(node, group.machine(node).disk().snapshot());
    }
    write_often("s0.log", later, lost_writes);
    group.world.network().isolate("west-1");
    for (const auto& [node, disk] : disks) group.machine(node).power_cut();
    run_for(5s);
    group.world.etcd("east").roll_back(etcd);
    group.world.network().rejoin("west-0");
    group.machine("west-0").resume();
    for (const auto& [node, disk] : disks) {
      group.machine(node).disk().restore(disk);
      group.start(node);
    }
    run_for(10s);
  }
  void join_the_copies() {
    group.world.network().partition("east", "west-1");
    group.world.network().rejoin("west-1");
    run_for(10s);
  }
  void expect_the_sources_content_on_the_forked_copy() {
    for (const std::string& node : group.file.nodes_of("east")) group.machine(node).power_cut();
    group.machine("west-0").power_cut();
    ASSERT_OK(promote("west"));
    EXPECT_TRUE(read("west", "s0.log") == mail);
    EXPECT_TRUE(read("west", "s0.data") == later);
  }
};

// compare-a-partner-of-another-history
TEST_F(ForkedCopy, IsComparedThoughItsPartnerListsChangesFromBeforeItsPosition) {
  fork(1);
  write_often("s0.data", later, 3);
  join_the_copies();
  expect_the_sources_content_on_the_forked_copy();
}

// the-committed-history-wins
TEST_F(ForkedCopy, IsBroughtInStepThoughItIsFurtherOn) {
  fork(3);
  write_often("s0.data", later, 1);
  join_the_copies();
  expect_the_sources_content_on_the_forked_copy();
}

// no-uncalled-copy-ends-another-history
TEST_F(ForkedCopy, LeavesItsPartnerAloneWhileNoCommitHasDecided) {
  fork(3, false);
  write_often("s0.data", later, 1);
  group.world.network().partition("east", "west");
  run_for(5s);
  group.machine("west-0").kill();  // So its partner calls first.
  join_the_copies();
  group.start("west-0");
  run_for(10s);
  group.world.network().heal("east", "west");
  run_for(10s);
  EXPECT_TRUE(read("east", "s0.data") == later);
}

}  // namespace
}  // namespace tidemark::node
