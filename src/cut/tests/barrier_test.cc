// What is particular to barriers. The seeded runs of faults_test.cc cover both methods.
#include <gmock/gmock.h>

#include "cut/tests/site.h"

namespace tidemark::cut {
namespace {

TEST(Barriers, SixtyBusyNodesOnAFastNetworkCompleteEachCut) {
  Site site(60, 1, Method::kBarrier);
  site.start_load({.mean_gap = 10us});
  site.world.run_for(200ms);
  EXPECT_GE(site.whole_cuts_during(1s), 39);
  EXPECT_LT(site.longest_hold, 1ms);
  site.expect_right();
}

// early-reply-spoils
TEST(Barriers, ANodeThatGivesUpCostsTheCut) {
  Site site(8, 1, Method::kBarrier);
  site.world.network().inside_sites().delay = {50us, 4ms};
  site.start_load({.mean_gap = 20us});
  EXPECT_EQ(site.whole_cuts_during(3s), 0);
  EXPECT_LE(site.longest_hold, 2ms);
  site.expect_right();
}

TEST(Barriers, APausedNodeIsNamedAndHoldsNobodyPastTheLimit) {
  Site site(4, 1, Method::kBarrier);
  site.start_load({});
  site.world.run_for(300ms);
  site.run_until_marked(site.nodes[1]);
  site.world.run_for(10ms);
  site.nodes[2].machine.pause();
  EXPECT_EQ(site.whole_cuts_during(1500ms), 0);
  EXPECT_LE(site.longest_hold, 2ms);
  EXPECT_THAT(site.nodes[0].cuts->stats().blocking_shards, testing::ElementsAre("s2"));
  site.nodes[2].machine.resume();
  EXPECT_GE(site.whole_cuts_during(1s), 15);
  site.expect_right();
}

TEST(Barriers, ClocksMayFailAllTheTime) {
  Site site(5, 1, Method::kBarrier);
  site.start_load({.mean_gap = 20us});
  sim::Random& random = site.world.random();
  for (int fault = 0; fault < 1000; ++fault) {
    sim::Clock& clock = random.pick(site.nodes).machine.clock();
    random.chance(0.5) ? clock.stall(random.between(50us, 3ms)) : clock.jump(2ms);
    site.world.run_for(1ms);
  }
  EXPECT_GE(site.history.whole_cuts(), 20);
  site.expect_right();
}

}  // namespace
}  // namespace tidemark::cut
