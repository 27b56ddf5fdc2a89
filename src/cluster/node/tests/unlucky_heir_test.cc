// Something befalls an heir between its handover and its first answer.
#include "node/tests/handover_rig.h"
#include "restore/inquiry.h"
#include "simulator/commands.h"

namespace tidemark::node {
namespace {

TEST(UnluckyHeir, ThatTheOldOwnerHasFedPastTheSealDoesNotGetTheShard) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  rig.machine("east-0").pause();
  ASSERT_OK(rig.await("a seal", [&] { return rig.key().state() == mirror::ShardKey::SEALED; }));
  const auto before = rig.etcd().snapshot();
  // Only the leader knows of the handover, until the old owner has fed the heir again.
  rig.at_the_swap([&] {
    rig.network().isolate("east-2");
    rig.etcd().faults().unreachable_from = {"east-0", "east-1"};
  });
  ASSERT_OK(
      rig.await("the swap", [&] { return rig.key().state() == mirror::ShardKey::HANDING_OVER; }));
  rig.run_for(100ms);
  rig.etcd().faults().unreachable_from = {"east-2"};
  rig.etcd().roll_back(before);
  rig.machine("east-0").resume();
  ASSERT_OK(rig.await("its key", [&] { return rig.key().state() != mirror::ShardKey::SEALED; }));
  rig.network().partition("east", "west");
  rig.run_for(1s);
  rig.etcd().faults() = {};
  rig.network().heal_all();
  rig.network().partition("east", "west");
  rig.run_for(10s);
  rig.network().heal_all();
  ASSERT_OK(rig.await_movable());
  EXPECT_EQ(rig.key().owner().number(), 0);
  EXPECT_OK(rig.catch_up());
}

// a-superseded-owner-does-not-serve
TEST(UnluckyHeir, ThatIsEmptiedIsRestoredThoughTheOldOwnerHasYetToHearOfIt) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  rig.machine("east-0").pause();
  ASSERT_OK(rig.await_serving("east-1"));
  rig.hosts().wipe("east-1");
  rig.hosts().start("east-1");
  rig.run_for(200ms);
  rig.machine("east-1").pause();
  rig.machine("east-0").resume();

  simulator::Mayhem mayhem(rig);
  mayhem.chores.calm_down();
  mayhem.chores.begin([&](simulator::Chore& chore) { restore_source(mayhem, chore); });
  rig.run_for(3s);
  rig.hosts().start("east-1");
  ASSERT_OK(rig.await("the restore", [&] { return mayhem.chores.check_all_done().has_value(); }));
  EXPECT_OK(rig.catch_up());
}

TEST(UnluckyHeir, ThatIsEmptiedIsRestoredThoughTheOldOwnerWakesAndEtcdHasForgotten) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  rig.machine("east-0").pause();
  const fake::Etcd::Snapshot before = rig.world().etcd("east").snapshot();
  ASSERT_OK(rig.await_serving("east-1"));
  rig.run_for(2s);
  rig.hosts().wipe("east-1");
  rig.hosts().start("east-1");
  rig.run_for(3s);
  for (const char* node : {"east-1", "east-2", "west"}) rig.network().partition("east-0", node);

  std::optional<Result<restore::Facts>> facts;
  const restore::Inquiry inquiry(rig.console("east").env(), rig.config(), "east",
                                 [&](auto found) { facts = std::move(found); });
  rig.run_for(100ms);
  rig.world().etcd("east").roll_back(before);
  rig.machine("east-0").resume();
  ASSERT_OK(rig.await("the facts", [&] { return facts.has_value(); }));
  ASSERT_OK(*facts);
  EXPECT_EQ((*facts)->at("s0").node, "east-1");
  EXPECT_EQ((*facts)->at("s0").standing.phase(), restore::proto::Standing::LOST);
}

TEST(UnluckyHeir, ThatHasStoppedIsNotRemovedWithTheShard) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  rig.at_the_swap([&] { rig.machine("east-1").kill(); });
  ASSERT_OK(rig.order());
  rig.run_for(2s);
  config::Config file = rig.config();
  file.nodes.erase("east-1");
  rig.edit(file);
  admin::Desk desk = rig.desk();
  const Status reloaded = rig.hosts().reload(desk, {.may_remove = true});
  ASSERT_FALSE(reloaded);
  EXPECT_THAT(reloaded.error().message, testing::HasSubstr("has its data on east-1"));
}

}  // namespace
}  // namespace tidemark::node
