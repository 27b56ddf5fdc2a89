// Cuts where the round trip to the leader is near the hold limit.
#include <gtest/gtest.h>

#include "cut/protocol.h"
#include "cut/tests/site.h"

namespace tidemark::cut {
namespace {

void expect_holds_outside_the_p99(const Site& site) {
  EXPECT_LE(site.longest_hold, 2ms);
  EXPECT_LT(site.replies_held_over_1ms, site.replies / 100);
}

TEST(SlowNetwork, ATimerThatIsRarelyVeryLateDoesNotShortenEveryHold) {
  Site site(60);
  site.world.network().inside_sites().delay = {800us, 1000us};
  site.start_load({.mean_gap = 13us, .reads = 0, .disk = {30us, 300us}});
  const auto run_with_late_timers = [&](Nanos duration) {
    for (; duration > 0ns; duration -= 2ms) {
      const Site::Node* unlucky = &site.world.random().pick(site.nodes);
      for (Site::Node& node : site.nodes) {
        node.machine.timing().timer_lateness =
            &node == unlucky ? fake::Delay{2ms, 3ms} : fake::Delay{0us, 150us};
      }
      site.world.run_for(2ms);
    }
  };
  run_with_late_timers(1s);
  const Stats before = site.nodes[1].cuts->stats();
  run_with_late_timers(2s);
  const Stats after = site.nodes[1].cuts->stats();
  EXPECT_GE(after.completed - before.completed, (after.marked - before.marked) * 9 / 10);
  site.expect_right();
}

// The simulator charges nothing for a message, but a real leader's queue widens every bound.
TEST(SlowNetwork, SixtyNodesDoNotSwampTheLeaderWithProbes) {
  Site site(60);
  site.world.network().inside_sites().delay = {600us, 1100us};
  site.start_load({.mean_gap = 13us, .reads = 0, .disk = {30us, 300us}});
  site.world.run_for(1s);
  site.replies = site.replies_held_over_1ms = 0;
  int probes = 0;
  site.world.network().tap([&](const fake::Network::Route& route, const env::Message& message) {
    if (!route.is_reply && parse_to_leader(message.head)->has_probe()) ++probes;
  });
  EXPECT_GT(site.whole_cuts_during(1s), 10);
  EXPECT_LT(probes, 4000);
  expect_holds_outside_the_p99(site);
  site.world.network().tap([](const auto&, const auto&) {});
  site.expect_right();
}

TEST(SlowNetwork, OneHostOfManyThatMissesCutsCostsTheLeadOnlyIfThatLasts) {
  Site site(17);
  site.world.network().inside_sites().delay = {3ms, 3500us};
  site.start_load({.mean_gap = 1ms, .reads = 0, .disk = {20ms, 20ms}});
  site.world.run_for(2s);
  const auto fail_every_cut = [&](Nanos duration) {
    for (; duration > 0ns; duration -= 1ms) {
      site.world.run_for(1ms);
      site.nodes[1].gate->sequence();
      site.nodes[1].gate->withdraw_before(Lsn{UINT64_MAX});
    }
  };
  fail_every_cut(4s);
  EXPECT_FALSE(site.nodes[0].cuts->stats().blocking_shards.empty());
  EXPECT_FALSE(site.nodes[0].cuts->is_out_of_reach());
  fail_every_cut(2s);
  EXPECT_TRUE(site.nodes[0].cuts->is_out_of_reach());
}

TEST(SlowNetwork, ALeaderOfManyIsNotJudgedWhileTheyStillCallIt) {
  Site site(60);
  site.world.network().inside_sites().delay = {3ms, 3500us};
  for (int late = 40; late < 60; ++late) site.nodes[late].cuts->set_leader("");
  const auto is_out_of_reach = [&] { return site.nodes[0].cuts->is_out_of_reach(); };
  for (Nanos passed{}; passed < 5s; passed += 100ms) {
    site.world.run_for(100ms);
    ASSERT_FALSE(is_out_of_reach()) << passed / 1ms;
  }
  site.world.run_for(2s);
  EXPECT_TRUE(is_out_of_reach());
}

TEST(SlowNetwork, ALeaderThatIsAboutAsFarAsTheLastIsNotOutOfReach) {
  Site site(5);
  site.world.network().inside_sites().delay = {1700us, 1750us};
  site.world.run_for(2s);
  site.set_leader("n1");
  site.nodes[4].cuts->set_leader("");
  site.world.network().inside_sites().delay = {2500us, 2550us};
  const auto is_out_of_reach = [&] { return site.nodes[1].cuts->is_out_of_reach(); };
  EXPECT_FALSE(site.world.run_until(is_out_of_reach, 8s));
  site.world.network().inside_sites().delay = {5ms, 5050us};
  EXPECT_TRUE(site.world.run_until(is_out_of_reach, 3s));
}

TEST(SlowNetwork, CutsThatFailDoNotBringHoldsIntoTheP99) {
  Site site(8);
  site.world.network().inside_sites().delay = {820us, 860us};
  site.start_load({});
  const auto fail_every_cut = [&](Nanos duration) {
    for (; duration > 0ns; duration -= 1ms) {
      site.world.run_for(1ms);
      site.nodes[1].gate->sequence();  // It marks what is due.
      site.nodes[1].gate->withdraw_before(Lsn{UINT64_MAX});
    }
  };
  fail_every_cut(3s);
  site.replies = site.replies_held_over_1ms = 0;
  fail_every_cut(4s);
  EXPECT_EQ(site.history.whole_cuts(), 0);
  expect_holds_outside_the_p99(site);
}

}  // namespace
}  // namespace tidemark::cut
