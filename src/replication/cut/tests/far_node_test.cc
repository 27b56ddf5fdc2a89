// One busy node is so far from the leader that it vouches by the order of its messages.
#include <gtest/gtest.h>

#include "cut/open_cut.h"
#include "cut/tests/site.h"

namespace tidemark::cut {
namespace {

class FarNode : public testing::TestWithParam<int> {};

TEST_P(FarNode, IsPartOfACutAgainAndAgain) {
  const Nanos round_trip = GetParam() * 1ms;
  Site site(3);
  for (Site::Node& node : site.nodes) {
    node.options.passes_laggards = true;
    node.cuts->retune(node.options);
  }
  site.start_load({.mean_gap = 2ms});
  site.world.run_for(1s);
  site.nodes[2].machine.timing().network = round_trip;
  site.world.run_for(5s);
  for (int turn = 0; turn < 3; ++turn) EXPECT_GT(site.whole_cuts_during(20s), 0) << turn;
  EXPECT_LE(site.longest_hold, 2 * round_trip);
  site.expect_right();
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, FarNode, testing::Values(140, 160, 300, 600, 1200, 1900));

OpenCut marked_far_cut() {
  return {.id = {Term{1}, 10s},
          .window = {1s, 2s, 2s, Nanos::max(), true},
          .state = OpenCut::State::kMarked,
          .marked_at = 1s};
}

// By its own clock, each of these exchanges would put the mark before the cut's time.
TEST(FarCut, NeedsAnAnswerFromBeforeItsTimeAndOneFromAfter) {
  const Exchange before{1100ms, 10s - 1ms, 1700ms};
  const Exchange after{1200ms, 10s + 1ms, 1800ms};
  OpenCut cut = marked_far_cut();
  EXPECT_FALSE(cut.check(before));
  EXPECT_TRUE(cut.guards_replies());
  EXPECT_TRUE(cut.check(after));

  cut = marked_far_cut();
  EXPECT_FALSE(cut.check(after));
  EXPECT_TRUE(cut.spoiled);

  cut = marked_far_cut();
  EXPECT_FALSE(cut.check(before));
  cut.note_outside_reply(3s);
  EXPECT_FALSE(cut.check(after));
}

}  // namespace
}  // namespace tidemark::cut
