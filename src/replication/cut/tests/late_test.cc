// Nodes that are paused through cuts, and vouch for them afterwards.
#include <gmock/gmock.h>

#include "cut/open_cut.h"
#include "cut/protocol.h"
#include "cut/tests/site.h"

namespace tidemark::cut {
namespace {

class StarvedNode : public testing::TestWithParam<std::uint64_t> {};

// date-cuts-from-their-time
TEST_P(StarvedNode, KeepsTheNewestCutOfAllShardsUnderASecondOld) {
  Site site(5, GetParam());
  site.start_load({.mean_gap = 300us});
  site.world.run_for(500ms);
  site.nodes[2].machine.starve(2ms, 500ms);
  const Nanos from = site.world.now();
  site.world.run_for(10s);
  EXPECT_LT(site.history.ages(from, from + 10s).back(), 1s);
  site.expect_right();
}

TEST_P(StarvedNode, LeavesNoCutOfAnotherShardUndecided) {
  Site site(5, GetParam());
  site.start_load({.mean_gap = 300us});
  site.world.run_for(500ms);
  site.nodes[2].machine.starve(2ms, 500ms);
  site.world.run_for(1s);
  site.history.reports.clear();
  site.world.run_for(5s);
  EXPECT_GE(site.history.numbers("s1").size(), 195);
  for (const History::Report& report : site.history.reports) {
    if (report.shard == "s2") continue;
    ASSERT_LT(report.reported - report.not_before, 10ms);
  }
}

TEST_P(StarvedNode, GivesNoWrongCutWhenItsClockOrTheLeadersIsUpset) {
  Site site(4, GetParam());
  fake::Random& random = site.world.random();
  site.start_load({.mean_gap = 100us});
  site.world.run_for(500ms);
  site.nodes[2].machine.starve(random.between(2ms, 40ms), random.between(60ms, 500ms));
  for (int fault = 0; fault < 6; ++fault) {
    site.world.run_for(random.between(2s, 2500ms));
    fake::Clock& clock = site.nodes[random.one_of({0, 2})].machine.clock();
    const Nanos size = random.between(50us, random.one_of<Nanos>({3ms, 400ms}));
    random.chance(0.5) ? clock.stall(size) : clock.jump(size);
  }
  EXPECT_GE(site.whole_cuts_during(3s), 5);
  site.expect_right();
}

INSTANTIATE_TEST_SUITE_P(Seeds, StarvedNode, testing::Range<std::uint64_t>(1, 9));

TEST(LateVouch, ARestartedProcessVouchesForNoCutFromBeforeItsStart) {
  Site site(3);
  site.start_load({});
  site.world.run_for(500ms);
  site.nodes[2].machine.starve(2ms, 400ms);
  site.world.run_for(1300ms);
  site.nodes[2].machine.starve({}, {});
  site.restart(site.nodes[2]);
  site.nodes[2].cuts->set_leader("n0");
  const Nanos restarted = site.world.now();
  EXPECT_GE(site.whole_cuts_during(1s), 30);
  for (const History::Report& report : site.history.reports) {
    if (report.shard != "s2" || report.reported < restarted) continue;
    EXPECT_GT(report.not_before, restarted);
  }
  site.expect_right();
}

// late-vouches-expire
TEST(LateVouch, NeedsExchangesOnBothSidesWithinTheClockAssumption) {
  ClockBound bound;  // Both clocks read the same.
  bound.add({1s, 1s + 100us, 1s + 200us});
  OpenCut marked({Term{1}, 1100ms},
                 bound.forecast(1100ms, 1010ms, 2ms, false).value_or(Forecast{}));
  marked.mark(1010ms, 1099ms, 1099ms);
  const auto vouches_at = [&](Nanos time) {
    return OpenCut(marked).place({time, time + 100us, time + 200us}).has_value();
  };
  EXPECT_TRUE(vouches_at(1s + kLongestEvidence - 1ms));
  EXPECT_FALSE(vouches_at(1s + kLongestEvidence + 1ms));
}

TEST(LateVouch, NoCutIsNumberedForLongWithoutANodeThatVouchesForNone) {
  Site site(3);
  site.await_every_vouch();
  site.start_load({});
  site.world.run_for(500ms);
  site.nodes[2].machine.starve(100us, 400ms);  // Too short for an exchange.
  site.world.run_for(3s);
  const std::size_t numbered = site.history.numbers("s1").size();
  site.world.run_for(3s);
  EXPECT_EQ(site.history.numbers("s1").size(), numbered);
  EXPECT_THAT(site.nodes[0].cuts->stats().blocking_shards, testing::ElementsAre("s2"));
}

}  // namespace
}  // namespace tidemark::cut
