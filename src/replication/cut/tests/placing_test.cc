// Where one node places a cut, and when it must not. The leader's clock passes the cut at 1,025 ms,
// and so does the node's unless a test upsets it. Each way takes 100 us.
#include <gtest/gtest.h>

#include "cut/open_cut.h"

namespace tidemark::cut {
namespace {

constexpr Nanos kTime = 1025ms;

OpenCut marked_cut(Nanos last_request = 1010ms) {
  ClockBound bound;
  bound.add({1s, 1s + 100us, 1s + 200us});
  OpenCut cut({Term{1}, kTime}, bound.forecast(kTime, 1001ms, 2ms, false).value_or(Forecast{}));
  const Nanos now = std::max(last_request, kTime - 3ms);
  cut.mark(last_request, now, now);
  return cut;
}

// The node's steady clock is `ahead` of the leader's by then.
Exchange later(Nanos there = 100us, Nanos back = 100us, Nanos ahead = {}) {
  return {1030ms + ahead, 1030ms + there, 1030ms + there + back + ahead, 0ns, 1030ms};
}

TEST(Placing, AWriteThatOutlastsASlowExchangeLiesOnEitherSide) {
  OpenCut cut = marked_cut();
  cut.note_reply(kTime - 1ms, kTime + 1ms);
  OpenCut same = cut;
  EXPECT_GT(cut.place(later(500us, 2ms)), kTime - 1ms);
  EXPECT_LT(same.place(later(2ms, 500us)).value_or(1h), kTime - 1ms);
}

// no-reply-within-the-hull
TEST(Placing, AWriteWithinTheHullWaitsForABetterExchange) {
  OpenCut cut = marked_cut();
  cut.note_reply(kTime - 1ms, kTime + 1ms);
  EXPECT_FALSE(cut.place(later(2ms, 2ms)));
  EXPECT_TRUE(cut.place(later()));
}

// mark-precedes-the-hull
TEST(Placing, ARequestBeforeTheMarkMustPrecedeTheHull) {
  OpenCut cut = marked_cut(kTime - 1ms);
  EXPECT_FALSE(cut.place(later(2ms, 100us)));
  EXPECT_TRUE(cut.place(later()));
}

// hull-of-both-sides
TEST(Placing, AnEarlyReplyCostsTheCutWhateverAClockThatStallsAfterwardsSays) {
  OpenCut cut = marked_cut();
  cut.note_reply(kTime - 60us, kTime - 50us);
  EXPECT_TRUE(cut.spoiled);

  cut = marked_cut();
  cut.note_reply(kTime - 500us, kTime - 400us);
  EXPECT_FALSE(cut.place(later(100us, 100us, -1ms)));
}

TEST(Placing, AClockThatJumpsAfterwardsTakesNoLaterRequestIn) {
  EXPECT_LT(marked_cut().place(later(100us, 100us, 1ms)).value_or(1h), kTime);
}

// check-by-later-exchange
TEST(Placing, AClockThatStalledBeforehandMovesTheCutBack) {
  EXPECT_LT(marked_cut().place(later(100us, 100us, -1ms)).value_or(1h), kTime - 1ms);
}

// only-later-exchanges-check
TEST(Placing, NeedsAnExchangeFromAfterTheCut) {
  OpenCut cut = marked_cut();
  EXPECT_FALSE(cut.place({kTime - 1ms, kTime - 900us, kTime - 800us}));
  EXPECT_TRUE(cut.guards(kTime));
}

TEST(Placing, TheDateIsNotLateThoughEitherClockIsUpset) {
  OpenCut cut = marked_cut();  // The leader's stalls for 2 ms after the cut.
  ASSERT_TRUE(cut.place({1030ms, 1028100us, 1030200us, 0ns, 1030ms}));
  EXPECT_LT(cut.not_before(), kTime);
  EXPECT_GT(cut.not_before(), kTime - 200us);

  cut = marked_cut();  // It jumps by 2 ms after the mark, so the cut comes sooner.
  ASSERT_TRUE(cut.place({1030ms, 1032100us, 1030200us, 0ns, 1030ms}));
  EXPECT_LT(cut.not_before(), kTime - 2ms);
}

}  // namespace
}  // namespace tidemark::cut
