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
  site.start_load({.mean_gap = 2ms});
  site.world.run_for(1s);
  site.nodes[2].machine.timing().network = round_trip;
  site.world.run_for(5s);
  for (int turn = 0; turn < 3; ++turn) EXPECT_GT(site.whole_cuts_during(20s), 0) << turn;
  EXPECT_LE(site.longest_hold, 2 * round_trip);
  site.expect_right();
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, FarNode, testing::Values(140, 160, 300, 600, 1200, 1900));

// The fake etcd is equally far from both, so each test looks at one of them.
class FarNodeOfTwo : public testing::TestWithParam<bool> {
 protected:
  FarNodeOfTwo() {
    for (Site::Node& node : site.nodes) {
      node.options.site_nodes = {"n0", "n1"};
      node.cuts->retune(node.options);
    }
    site.start_load({.mean_gap = 2ms});
    site.world.run_for(1s);
    site.nodes[1].machine.timing().network = 600ms;
    if (is_far_from_etcd) site.world.etcd("east").faults().latency = {300ms, 300ms};
    site.world.run_for(6s);
  }

  const bool is_far_from_etcd = GetParam();
  Site site{2};
};
INSTANTIATE_TEST_SUITE_P(FarFromEtcd, FarNodeOfTwo, testing::Bool());

// etcd-tells-which-of-two-is-far
TEST_P(FarNodeOfTwo, HoldsItsRepliesOnlyIfItsOwnNetworkIsSlow) {
  EXPECT_EQ(site.whole_cuts_during(20s) > 0, is_far_from_etcd);
  EXPECT_EQ(site.longest_hold > 20ms, is_far_from_etcd);
  site.expect_right();
}

TEST_P(FarNodeOfTwo, GivesUpTheLeadOnlyIfItsOwnNetworkIsSlow) {
  EXPECT_EQ(site.world.run_until([&] { return site.nodes[0].cuts->is_out_of_reach(); }, 5s),
            is_far_from_etcd);
}

OpenCut marked_far_cut() {
  OpenCut cut({Term{1}, 10s}, {1s, 1s, 1s, 2s, 2s, 0s, Nanos::max(), true});
  cut.mark(999ms, 1s, 1s);
  return cut;
}

// By its own clock, each of these exchanges would put the mark before the cut's time.
TEST(FarCut, NeedsAnAnswerFromBeforeItsTimeAndOneFromAfter) {
  const Exchange before{1100ms, 10s - 1ms, 3700ms};
  const Exchange after{1200ms, 10s + 1ms, 3800ms};
  OpenCut cut = marked_far_cut();
  EXPECT_FALSE(cut.place(before));
  EXPECT_TRUE(cut.guards(1s));
  EXPECT_TRUE(cut.place(after));

  cut = marked_far_cut();
  EXPECT_FALSE(cut.place(after));
  EXPECT_TRUE(cut.spoiled);

  cut = marked_far_cut();
  EXPECT_FALSE(cut.place(before));
  cut.note_reply(1s, 3750ms);
  EXPECT_FALSE(cut.place(after));
}

// Probes wait for the next half second, and then take 600 ms. The two clocks agree.
TEST(FarCut, IsPlacedThoughProbesLeaveInBunches) {
  auto exchange_from = [](Nanos sent) {
    const Nanos arrived = sent - sent % 500ms + 500ms + 600ms;
    return Exchange{sent, arrived, arrived};
  };
  for (Nanos time = 10s; time < 10500ms; time += 25ms) {
    SCOPED_TRACE(time / 1ms);
    ClockBound bound;
    Nanos sent = 0s;
    for (; exchange_from(sent).received < time - 1500ms; sent += 75ms) {
      bound.add(exchange_from(sent));
    }
    const Forecast forecast = bound.forecast(time, time - 1500ms, 0ns, true).value_or(Forecast{});
    EXPECT_GT(forecast.before, time - 2 * bound.width(time).value_or(0ns));  // The leader's notice.
    OpenCut cut({Term{1}, time}, forecast);
    cut.mark(forecast.before - 1ns, forecast.before, forecast.before);
    const Nanos longest_hold = 2 * bound.planned_round_trip();
    cut.note_reply(forecast.before,
                   cut.reply_time(forecast.before, 0ns, forecast.before + longest_hold));
    for (; cut.is_unplaced() && !cut.spoiled; sent += 75ms) cut.place(exchange_from(sent));
    EXPECT_FALSE(cut.spoiled);
  }
}

}  // namespace
}  // namespace tidemark::cut
