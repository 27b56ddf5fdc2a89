#include "node/older_rollbacks.h"

#include <gtest/gtest.h>

#include "ship/half_rollback.h"

namespace tidemark::node {
namespace {

// As 0.2.0 stored a withheld volume that a command had begun to rewrite.
class HeldByAnOlderRelease : public testing::Test {
 protected:
  HeldByAnOlderRelease() {
    state.mutable_record()->mutable_epoch()->set_number(2);
    state.set_served_epoch(2);
    state.add_unattached("data");
    ship::proto::Volume& volume = *state.mutable_layout()->add_volumes();
    volume.set_name("data");
    volume.set_is_withheld(true);
    volume.add_restores()->set_from(1);
  }
  bool is_a_mix() {
    move_rollbacks_into_layout(state);
    return ship::rollback_of(state.layout().volumes(0)) != nullptr;
  }

  proto::ShardState state;
};

TEST_F(HeldByAnOlderRelease, ACarryBackIsNoRollback) {
  EXPECT_FALSE(is_a_mix());
  EXPECT_TRUE(ship::is_being_restored(state.layout().volumes(0)));
}

TEST_F(HeldByAnOlderRelease, ARollbackStaysOneAtEveryStart) {
  (*state.mutable_old_rolling_back())["data"] = "good";
  EXPECT_TRUE(is_a_mix());
  EXPECT_TRUE(is_a_mix());
}

TEST_F(HeldByAnOlderRelease, ASecondCopyCannotTellThemApart) {
  state.clear_served_epoch();
  EXPECT_TRUE(is_a_mix());
}

}  // namespace
}  // namespace tidemark::node
