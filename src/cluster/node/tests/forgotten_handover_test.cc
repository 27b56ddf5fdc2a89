// A handover that the standby never had: etcd forgets it, or a promotion ends it.
#include "node/tests/handover_rig.h"

namespace tidemark::node {
namespace {

// east-1 knows of a handover that etcd has forgotten. The site is down.
Status cut_power_in_a_handover(HandoverRig& rig) {
  TRY(rig.start());
  rig.machine("east-0").kill();
  const auto before = rig.etcd().snapshot();
  rig.at_the_swap([&] { rig.network().partition("east-1", "west"); });
  rig.run_for(18s);
  if (rig.key().state() != mirror::ShardKey::HANDING_OVER) return fail("it was not handed over");
  cut_power(rig, "east");
  rig.etcd().roll_back(before);
  rig.network().heal_all();
  return {};
}

// And east-0 serves again.
Status forget_a_handover(HandoverRig& rig) {
  TRY(cut_power_in_a_handover(rig));
  rig.hosts().start("east-0");
  return rig.await_serving("east-0");
}

void expect_no_loss(HandoverRig& rig) {
  ASSERT_OK(rig.await_serving("east-0"));
  ASSERT_OK(rig.await_movable());
  EXPECT_OK(rig.catch_up());
  EXPECT_FALSE(rig.has_set_aside("east-0"));
}

// object-to-a-forgotten-handover
TEST(ForgottenHandover, LosesNoWriteThatWasNotShipped) {
  HandoverRig rig;
  rig.network().between_sites().delay = {17ms, 18ms};
  ASSERT_OK(forget_a_handover(rig));
  rig.network().partition("east", "west");
  rig.run_for(5s);
  rig.hosts().start_the_dead();
  rig.run_for(10s);
  rig.network().heal_all();
  expect_no_loss(rig);
}

TEST(ForgottenHandover, LosesNoWriteOfAnOwnerThatIsDownAsItSurfaces) {
  for (const bool heir_leaves_again : {false, true}) {
    HandoverRig rig;
    ASSERT_OK(forget_a_handover(rig));
    rig.run_for(5s);
    rig.machine("east-0").power_cut();
    rig.hosts().start("east-1");
    rig.hosts().start("east-2");
    rig.run_for(10s);
    if (heir_leaves_again) rig.machine("east-1").kill();
    rig.hosts().start("east-0");
    rig.run_for(10s);
    if (heir_leaves_again) {
      EXPECT_THAT(causes_of(rig.fresh_status("east")),
                  testing::HasSubstr("to east-1 that etcd forgot"));
    }
    rig.hosts().start_the_dead();
    expect_no_loss(rig);
  }
}

// etcds-note-outweighs-a-handover
TEST(ForgottenHandover, LosesNoWriteThoughTheHeirIsEmptied) {
  HandoverRig rig;
  ASSERT_OK(forget_a_handover(rig));
  rig.run_for(5s);
  rig.machine("east-0").power_cut();
  for (const char* node : {"east-1", "east-2"}) rig.hosts().start(node);
  rig.run_for(10s);
  rig.hosts().wipe("east-1");
  rig.hosts().start("east-1");
  rig.run_for(10s);
  rig.hosts().start("east-0");
  expect_no_loss(rig);
}

TEST(ForgottenHandover, LosesNoWriteThoughTheHeirIsConfirmed) {
  HandoverRig rig;
  ASSERT_OK(forget_a_handover(rig));
  rig.run_for(5s);
  rig.machine("east-0").power_cut();
  rig.network().partition("east", "west");
  for (const char* node : {"east-1", "east-2"}) rig.hosts().start(node);
  rig.run_for(10s);
  ASSERT_OK(rig.confirm("east", /*trusts_etcd=*/true));
  rig.run_for(10s);
  rig.network().heal_all();
  rig.hosts().start("east-0");
  expect_no_loss(rig);
}

// It passed before the old owner served again, so it takes the key, and only then meets the note.
TEST(ForgottenHandover, LosesNoWriteThoughAnHeirThatWaitedIsConfirmed) {
  HandoverRig rig;
  ASSERT_OK(cut_power_in_a_handover(rig));
  rig.network().partition("east-1", "west");
  rig.network().partition("east-1", "east-0");
  const auto before = rig.etcd().snapshot();
  rig.hosts().start("east-1");
  rig.run_for(1s);
  ASSERT_OK(rig.confirm("east"));
  rig.run_for(6s);
  rig.machine("east-1").pause();
  rig.etcd().roll_back(before);  // The heir has put the handover into the site's record.
  rig.hosts().start("east-0");
  ASSERT_OK(rig.await_serving("east-0"));
  rig.run_for(5s);
  rig.machine("east-0").power_cut();
  rig.machine("east-1").resume();
  rig.run_for(1s);
  ASSERT_OK(rig.confirm("east", /*trusts_etcd=*/true));
  rig.run_for(10s);
  ASSERT_EQ(rig.key().owner().node(), "east-1");
  rig.network().heal_all();
  rig.hosts().start_the_dead();
  expect_no_loss(rig);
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
