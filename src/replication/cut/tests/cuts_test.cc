// What cuts promise on a site with sound clocks.
#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>

#include "cut/tests/site.h"

namespace tidemark::cut {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Nanos slowest_decision(const History& history) {
  Nanos slowest{};
  for (const auto& report : history.reports) {
    slowest = std::max(slowest, report.reported - report.not_before);
  }
  return slowest;
}

TEST(Cuts, SixtyBusyNodesCompleteEachCutPromptly) {
  Site site(60);
  site.start_load({.mean_gap = 10us});
  site.world.run_for(200ms);
  EXPECT_GE(site.whole_cuts_during(1s), 39);
  EXPECT_LT(slowest_decision(site.history), 25ms);
  EXPECT_LT(site.longest_hold, 1ms);
  EXPECT_GT(site.nodes[1].cuts->stats().longest_hold, 0ms);
  site.expect_right();
}

TEST(Cuts, SixHundredNodesCompleteCuts) {
  Site site(600);
  site.start_load({.mean_gap = 20us});
  EXPECT_GE(site.whole_cuts_during(1s), 6);
  site.expect_right();
}

TEST(Cuts, ReadsLeaveASiteIdleAndAWriteWakesIt) {
  Site site(5);
  site.submit(site.nodes[3], false);
  site.start_load({.mean_gap = 1ms, .reads = 1, .dependents = 0});
  site.world.run_for(2s);
  EXPECT_EQ(site.whole_cuts_during(5s), 20);

  site.run_until_marked(site.nodes[3]);
  site.world.run_for(30ms);
  site.submit(site.nodes[3], false);
  EXPECT_GE(site.whole_cuts_during(30ms), 1);
  EXPECT_EQ(site.nodes[0].cuts->stats().period, 25ms);
}

TEST(Cuts, ThePeriodGrowsWhileMostHostsAreShortOfProcessorTime) {
  Site site(5);
  site.start_load({.disk = {200us, 400us}});
  const auto period_with = [&](std::size_t crowded, fake::Delay lateness) {
    for (std::size_t index = 0; index < site.nodes.size(); ++index) {
      site.nodes[index].machine.timing().timer_lateness =
          index < crowded ? lateness : fake::Delay{0us, 200us};
    }
    site.world.run_for(2s);
    return site.nodes[0].cuts->stats().period;
  };
  EXPECT_EQ(period_with(2, {4ms, 6ms}), 25ms);
  EXPECT_EQ(period_with(3, {1500us, 2ms}), 50ms);
  EXPECT_EQ(period_with(5, {4ms, 6ms}), 100ms);
  EXPECT_EQ(period_with(0, {}), 25ms);
  site.expect_right();
}

TEST(Cuts, JitterCostsNoCutAndNoLongerPeriodWhileWritesWaitForTheSameNetwork) {
  Site site(60);
  site.world.network().inside_sites().delay = {500us, 3ms};
  site.start_load({.mean_gap = 13us, .reads = 0, .disk = {1500us, 6ms}});
  site.world.run_for(1s);
  EXPECT_GE(site.whole_cuts_during(2s), 79);
  EXPECT_EQ(site.nodes[0].cuts->stats().period, 25ms);
  EXPECT_LE(site.longest_hold, 2ms);
  site.expect_right();
}

TEST(Cuts, ASuccessorOfASilentLeaderCutsWithinTwoSeconds) {
  Site site(4);
  site.start_load({});
  site.world.run_for(1s);
  site.nodes[0].machine.pause();
  site.world.run_for(1s);
  for (int index = 1; index < 4; ++index) site.nodes[index].cuts->set_leader("n1");
  const std::size_t before = site.history.numbers("s2").size();
  site.world.run_for(800ms);
  EXPECT_GT(site.history.numbers("s2").size(), before);
  site.expect_right();
}

TEST(Cuts, WideBoundsLengthenThePeriod) {
  Site site(8);
  site.world.network().inside_sites().delay = {700us, 900us};
  site.start_load({});
  EXPECT_GE(site.whole_cuts_during(3s), 20);
  EXPECT_GT(site.nodes[0].cuts->stats().period, 25ms);
  EXPECT_LT(site.replies_held_over_1ms, site.replies / 100);
  EXPECT_LE(site.longest_hold, 2ms);
  site.expect_right();
}

TEST(Cuts, SixtyBusyNodesTwoMillisecondsApartCompleteCuts) {
  Site site(60);
  site.world.network().inside_sites().delay = {600us, 1400us};
  site.start_load({.mean_gap = 10us});
  site.world.run_for(1s);
  site.replies = site.replies_held_over_1ms = 0;
  EXPECT_GE(site.whole_cuts_during(2s), 20);
  EXPECT_LE(site.longest_hold, 2ms);
  EXPECT_LT(site.replies_held_over_1ms, site.replies / 100);
  site.expect_right();
}

TEST(Cuts, AHigherHoldLimitSuitsASlowerNetwork) {
  Site site(3);
  site.world.network().inside_sites().delay = {1500us, 1700us};
  for (Site::Node& node : site.nodes) {
    node.options.hold_limit = 4ms;
    site.restart(node);
  }
  site.set_leader("n0");
  site.start_load({});
  EXPECT_GE(site.whole_cuts_during(3s), 10);
  EXPECT_LE(site.longest_hold, 4ms);
  site.expect_right();
}

TEST(Cuts, BoundsTooWideCostOneLongHoldEveryFifteenSeconds) {
  Site site(3);
  site.world.network().inside_sites().delay = {3ms, 4ms};
  site.start_load({.mean_gap = 200us});
  EXPECT_EQ(site.whole_cuts_during(15s), 0);
  EXPECT_LE(site.longest_hold, 2ms);
  EXPECT_THAT(site.nodes[0].cuts->stats().blocking_shards, testing::Contains("s1"));
  EXPECT_EQ(site.nodes[1].cuts->stats().long_holds, 0);

  EXPECT_EQ(site.whole_cuts_during(14s), 1);
  EXPECT_LE(site.longest_hold, 20ms);
  EXPECT_GT(site.nodes[1].cuts->stats().long_holds, 0);
  site.expect_right();
}

TEST(Cuts, AHoldThatALateTimerMakesLongIsCounted) {
  Site site(3);
  site.start_load({});
  ASSERT_GT(site.whole_cuts_during(1s), 0);
  EXPECT_EQ(site.nodes[1].cuts->stats().long_holds, 0);
  site.nodes[1].machine.starve(300us, 5ms);
  site.world.run_for(5s);
  const Stats stats = site.nodes[1].cuts->stats();
  ASSERT_GT(stats.longest_hold, 2ms);
  EXPECT_GT(stats.long_holds, 0);
  EXPECT_FALSE(stats.has_held_long_lately);
}

TEST(Cuts, APausedNodeIsNamedAndCostsTheOthersNothing) {
  Site site(4);
  site.start_load({});
  site.world.run_for(300ms);
  site.nodes[2].machine.pause();
  site.world.run_for(300ms);
  const std::size_t decided = site.history.numbers("s1").size();
  EXPECT_GE(decided, site.nodes[1].cuts->stats().marked - 1);
  site.world.run_for(3s);
  EXPECT_GE(site.history.numbers("s1").size(), decided + 118);
  EXPECT_THAT(site.nodes[0].cuts->stats().blocking_shards, ElementsAre("s2"));

  site.nodes[2].machine.resume();
  EXPECT_GE(site.whole_cuts_during(500ms), 15);
  EXPECT_THAT(site.nodes[0].cuts->stats().blocking_shards, IsEmpty());
  site.expect_right();
}

TEST(Cuts, APausedNodeStopsTheCutsOfASiteThatAwaitsEveryVouch) {
  Site site(4);
  site.await_every_vouch();
  site.start_load({});
  site.world.run_for(300ms);
  site.nodes[2].machine.pause();
  site.world.run_for(25ms);
  const std::size_t decided = site.history.numbers("s1").size();
  site.world.run_for(1100ms);
  EXPECT_THAT(site.nodes[0].cuts->stats().blocking_shards, ElementsAre("s2"));
  site.world.run_for(1200ms);
  EXPECT_EQ(site.nodes[1].gate->first_undecided(), std::nullopt);
  const auto marked = site.nodes[1].cuts->stats().marked;
  site.world.run_for(1s);
  EXPECT_EQ(site.nodes[1].cuts->stats().marked, marked);
  EXPECT_EQ(site.history.numbers("s1").size(), decided);
  EXPECT_THAT(site.nodes[0].cuts->stats().blocking_shards, ElementsAre("s2"));

  site.nodes[2].machine.resume();
  EXPECT_GE(site.whole_cuts_during(500ms), 15);
  EXPECT_THAT(site.nodes[0].cuts->stats().blocking_shards, IsEmpty());
  site.expect_right();
}

TEST(Cuts, NodesThatWaitForAProcessorLoseFewCuts) {
  Site site(8);
  site.start_load({});
  const auto starve = [&](int times) {
    for (; times > 0; --times) {
      fake::Machine& machine = site.nodes[1 + site.world.random().below(7)].machine;
      machine.pause();
      site.world.run_for(50ms);
      machine.resume();
    }
  };
  starve(40);
  const auto before = site.history.whole_cuts();
  starve(40);
  EXPECT_GE(site.history.whole_cuts() - before, 70);
  site.expect_right();
}

TEST(Cuts, ACutIsDecidedThoughTheLeaderFallsSilent) {
  Site site(3);
  site.start_load({});
  site.run_until_marked(site.nodes[1]);
  site.nodes[0].machine.pause();
  const auto marked = site.nodes[1].gate->first_undecided();
  ASSERT_NE(marked, std::nullopt);
  site.world.run_for(1505ms);  // Until then it may still be vouched for late.
  EXPECT_GT(site.nodes[1].decisions, 0);
  EXPECT_NE(site.nodes[1].gate->first_undecided(), marked);
  site.world.run_for(495ms);  // So may those that it has marked since.
  EXPECT_EQ(site.nodes[1].gate->first_undecided(), std::nullopt);
}

TEST(Cuts, AWithdrawnCutIsNotReported) {
  Site site(3);
  site.start_load({});
  site.run_until_marked(site.nodes[1]);
  Gate& gate = *site.nodes[1].gate;
  const Lsn marked = *gate.first_undecided();
  gate.withdraw_before(marked);
  EXPECT_EQ(gate.first_undecided(), marked);
  gate.withdraw_before(marked + 1);
  EXPECT_EQ(gate.first_undecided(), std::nullopt);
  site.world.run_for(15ms);
  EXPECT_EQ(site.nodes[1].decisions, 1);
  EXPECT_THAT(site.history.reports, IsEmpty());
  EXPECT_GE(site.whole_cuts_during(50ms), 1);
}

TEST(Cuts, ADestroyedGateCallsItsHeldReplies) {
  Site site(3);
  site.run_until_marked(site.nodes[1]);
  auto& gate = site.nodes[1].gate;
  Ticket ticket{};
  for (int step = 0; gate->may_reply(ticket = gate->sequence()); ++step) {
    ASSERT_LT(step, 200);
    site.world.run_for(10us);
  }
  bool replied = false;
  gate->hold(ticket, [&] { replied = true; });
  gate.reset();
  EXPECT_TRUE(replied);
  site.world.run_for(100ms);
  EXPECT_THAT(site.history.reports, IsEmpty());
}

TEST(Cuts, RaisedNumbersAreHonoured) {
  Site site(3);
  site.run_until_marked(site.nodes[1]);
  site.nodes[1].gate->raise_number(500);
  site.world.run_for(65ms);
  EXPECT_THAT(site.history.numbers("s2"), ElementsAre(501, 502, 503));
}

TEST(Cuts, AShardWithTwoClaimantsStopsCuts) {
  Site site(3);
  Site::Node& spare = site.add_node("spare", "s1", site.nodes[1].options);
  site.set_leader("n0");
  site.start_load({});
  site.world.run_for(1100ms);
  EXPECT_THAT(site.history.reports, IsEmpty());
  EXPECT_THAT(site.nodes[0].cuts->stats().blocking_shards, ElementsAre("s1"));
  spare.gate.reset();
  EXPECT_GE(site.whole_cuts_during(200ms), 5);
}

TEST(Cuts, ANewClaimantDoesNotWaitForASilentOnesChannelToClose) {
  Site site(3);
  site.start_load({});
  site.world.run_for(300ms);
  site.nodes[1].machine.pause();
  site.world.run_for(500ms);
  site.add_node("spare", "s1", site.nodes[1].options).cuts->set_leader("n0");
  EXPECT_GE(site.whole_cuts_during(100ms), 2);
}

// mark-what-can-be-answered
TEST(Cuts, ACutEndsWhereASlowDiskHasComeAndDoesNotWaitForIt) {
  Site site(4);
  site.start_load({.reads = 0, .disk = {300ms, 301ms}});
  site.world.run_for(1s);
  ASSERT_GE(site.history.whole_cuts(), 35);
  for (const History::Report& report : site.history.reports) {
    if (report.writes_inside == 0) continue;
    const History::Write& last = site.history.journals[report.shard][report.writes_inside - 1];
    ASSERT_LE(last.submitted + 300ms, report.reported);
  }
  site.expect_right();
}

TEST(Cuts, ANodeOfAnotherEpochIsRefusedWithOneLogLine) {
  Site site(2);
  const auto log = std::make_shared<spdlog::sinks::ringbuffer_sink_st>(10);
  spdlog::logger& logger = site.nodes[0].machine.env().log;
  logger.sinks().push_back(log);
  logger.set_level(spdlog::level::info);
  site.nodes[1].options.epoch = 2;
  site.restart(site.nodes[1]);
  site.set_leader("n0");
  EXPECT_EQ(site.whole_cuts_during(10s), 0);
  EXPECT_THAT(log->last_formatted(), ElementsAre(testing::HasSubstr("it is in epoch 2")));
}

}  // namespace
}  // namespace tidemark::cut
