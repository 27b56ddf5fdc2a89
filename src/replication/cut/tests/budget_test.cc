#include "cut/budget.h"

#include <gtest/gtest.h>

namespace tidemark::cut {
namespace {

TEST(Budget, HoldsGetWhatMirrorsLeave) {
  EXPECT_DOUBLE_EQ(share_for_holds(0), 0.008);
  EXPECT_DOUBLE_EQ(share_for_holds(0.004), 0.004);
  EXPECT_DOUBLE_EQ(share_for_holds(0.5), 0.003);

  Budget budget;
  budget.note_hold(700us);
  EXPECT_EQ(budget.take_spending().slowed_by_holds, 0);
  for (int write = 0; write < 200; ++write) budget.note_mirror_wait(500us);
  budget.note_hold(700us);
  EXPECT_EQ(budget.take_spending().slowed_by_holds, 1);
}

}  // namespace
}  // namespace tidemark::cut
