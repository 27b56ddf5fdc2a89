#include "cut/budget.h"

#include <gtest/gtest.h>

#include "fake/random.h"

namespace tidemark::cut {
namespace {

using Mirrors = Budget::Mirrors;

// A host at the peak, whose shard does what the budget says.
struct Host {
  void run(Nanos duration, double slow_share) {
    for (const Nanos end = now + duration; now < end; now += 400us) {
      const Mirrors state = budget.mirrors(now);
      changes += std::exchange(is_mirrored, state == Mirrors::kFit) != (state == Mirrors::kFit);
      ++writes;
      if (state == Mirrors::kResting) continue;
      const bool is_slow = random.chance(slow_share);
      slowed += is_slow && is_mirrored;
      budget.note_mirror_wait(is_slow ? 2ms : 200us, is_mirrored, now);
      budget.note_mirrors_running(now);
    }
  }

  Budget budget{12345};
  fake::Random random{1};
  Nanos now = 1h;
  bool is_mirrored = false;
  int changes = 0;
  int writes = 0;
  int slowed = 0;
};

TEST(Budget, MirrorsThatDoNotFitAreFoundOutWithoutDelayingAWrite) {
  Host host;
  host.run(1h, 0.05);
  EXPECT_EQ(host.changes, 0);
  EXPECT_EQ(host.slowed, 0);
}

TEST(Budget, MirrorsThatStopFittingLeaveWithinThePromiseAndReturnWhenTheyFit) {
  for (const double slow_share : {0.02, 0.2, 1.0}) {
    Host host;
    host.run(1s, 0);
    ASSERT_TRUE(host.is_mirrored);
    host.run(10s, slow_share);
    EXPECT_FALSE(host.is_mirrored);
    EXPECT_LT(host.slowed, host.writes / 200);
    host.run(1min, 0.001);
    EXPECT_TRUE(host.is_mirrored);
  }
}

TEST(Budget, NoSteadyLoadMakesMirrorsFlapOrReachTheP99) {
  for (const double slow_share : {0.001, 0.003, 0.005, 0.006, 0.008, 0.012}) {
    Host host;
    host.run(1h, slow_share);
    EXPECT_LE(host.changes, 4) << slow_share;
    EXPECT_LT(host.slowed, host.writes * 0.006) << slow_share;
  }
}

TEST(Budget, ANeighboursHiccupsDoNotEndTheMirrors) {
  Host host;
  for (int hiccup = 0; hiccup < 20; ++hiccup) {
    host.run(10s, 0);
    host.run(16ms, 1);
  }
  EXPECT_EQ(host.changes, 1);
}

TEST(Budget, HoldsGetWhatMirrorsLeave) {
  EXPECT_DOUBLE_EQ(share_for_holds(0), 0.008);
  EXPECT_DOUBLE_EQ(share_for_holds(0.004), 0.004);
  EXPECT_DOUBLE_EQ(share_for_holds(0.5), 0.003);

  Budget budget(1);
  budget.note_hold(700us);
  EXPECT_EQ(budget.take_spending().slowed_by_holds, 0);
  for (int write = 0; write < 200; ++write) budget.note_mirror_wait(500us, true, 1s);
  budget.note_hold(700us);
  EXPECT_EQ(budget.take_spending().slowed_by_holds, 1);
}

}  // namespace
}  // namespace tidemark::cut
