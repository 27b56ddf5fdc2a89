// One scenario for each rule of the cuts. Each fails with the rule that its comment names removed.
#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "cut/protocol.h"
#include "cut/shard_gate.h"
#include "cut/tests/site.h"

namespace tidemark::cut {
namespace {

TEST(CutRules, ARequestPastTheMarkIsHeldThoughLatestMovesBack) {
  Site site(0);
  const env::Env env = site.world.add_machine("alone", "east").env();
  Timeline timeline(env, Options{}, {[] {}, [] {}, [] {}, [] {}});
  ShardGate gate(timeline, 0, {.head = [] { return Lsn{}; }});
  const Nanos start = env.clock.steady();
  timeline.add_exchange({start - 1ms, 1s, start});
  timeline.follow(Term{1}, {.from = 1s + 1ns, .stride = 10ms}, true);
  site.world.run_for(9200us);
  gate.sequence();
  ASSERT_NE(gate.first_undecided(), std::nullopt);

  const Nanos now = env.clock.steady();
  for (int i = 0; i < 8; ++i) timeline.add_exchange({now - 10us, now - start + 1s, now});
  EXPECT_FALSE(gate.may_reply(gate.sequence()));
}

// hold-replies
TEST(CutRules, AReadThatShowsOutsideDataWaitsForTheCut) {
  Site site(4);
  // Writes are answered long after any window, so only reads can show them early.
  site.start_load({.mean_gap = 20us, .reads = 0.5, .disk = {5ms, 6ms}});
  EXPECT_GE(site.whole_cuts_during(1s), 35);
  site.expect_right();
}

// check-by-later-exchange
TEST(CutRules, AStallHiddenByASlowExchangeCostsTheCut) {
  Site site(3);
  site.start_load({.mean_gap = 20us});
  site.world.run_for(500ms);
  site.run_until_marked(site.nodes[1]);
  site.world.run_for(20ms);
  site.nodes[1].machine.clock().stall(1ms);
  site.world.network().inside_sites().delay = {1500us, 1500us};
  // Node 2 answers an outside write while node 1, running late, still takes inside ones.
  site.stop_load();
  for (Nanos delay = 0ms; delay < 7ms; delay += 20us) {
    site.world.after(delay, [&] { site.submit(site.nodes[1], false); });
    site.world.after(delay, [&] { site.submit(site.nodes[2], false); });
  }
  EXPECT_EQ(site.whole_cuts_during(20ms), 0);
  site.expect_right();
}

// number-complete-cuts
TEST(CutRules, NumbersCountCompleteCutsSoShardsThinAlike) {
  Site site(4);
  site.await_every_vouch();
  site.start_load({});
  for (int miss = 0; miss < 10; ++miss) {
    site.run_until_marked(site.nodes[1]);
    site.nodes[1].gate->withdraw_before(Lsn{UINT64_MAX});
    site.world.run_for(85ms);
  }
  std::vector<std::uint64_t> consecutive(30);
  std::iota(consecutive.begin(), consecutive.end(), 1);
  for (const auto& node : site.nodes) EXPECT_EQ(site.history.numbers(node.shard), consecutive);
}

// replace-a-broken-round-cut
TEST(CutRules, ABacklogGetsACutOfEveryShardThoughOneMissesTheRoundOnes) {
  Site site(3);
  site.start_load({});
  site.world.run_until([&] { return site.nodes[1].cuts->stats().highest_number == 31; });
  site.run_until_marked(site.nodes[1]);
  site.nodes[1].machine.timing().network = 5ms;  // The leader hears of it too late.
  site.nodes[1].gate->withdraw_before(Lsn{UINT64_MAX});
  site.world.run_for(10ms);
  site.nodes[1].machine.timing().network = {};
  site.world.run_for(100ms);
  EXPECT_THAT(site.history.numbers("s0"), testing::IsSupersetOf({kRoundNumber, 2 * kRoundNumber}));
  EXPECT_THAT(site.history.numbers("s1"), testing::Not(testing::Contains(kRoundNumber)));
  EXPECT_THAT(site.history.numbers("s1"), testing::Contains(2 * kRoundNumber));
}

// no-number-before-the-claim-is-heard
TEST(CutRules, TwoClaimantsOfAShardNeverHaveTheSameCut) {
  Site site(3);
  site.world.run_for(500ms);
  site.nodes[2].machine.timing().network = 70ms;
  site.run_until_marked(site.nodes[2]);
  site.world.run_for(5ms);  // Its probe is under way, and its claim will follow.
  site.nodes[2].machine.timing().network = {};
  std::vector<std::uint64_t> numbers;
  const auto rival = site.nodes[2].cuts->join(
      "s1", {.head = [] { return Lsn{}; },
             .on_complete = [&](const CompleteCut& cut) { numbers.push_back(cut.cut.number); }});
  site.world.run_for(500ms);
  EXPECT_THAT(numbers, testing::IsEmpty());
}

// random-term
TEST(CutRules, ARestartedLeaderStartsAnotherTerm) {
  Site site(3);
  ASSERT_GE(site.whole_cuts_during(100ms), 1);
  const Term first = site.history.reports.back().cut.id.term;
  site.nodes[0].machine.power_cut();
  site.restart(site.nodes[0]);
  site.set_leader("n0");
  ASSERT_GE(site.whole_cuts_during(4s), 1);
  EXPECT_NE(site.history.reports.back().cut.id.term, first);
}

TEST(CutRules, AShardThatIsNotWaitedForTakesPartWhileItIsThere) {
  Site site(3);
  site.start_load({});
  for (Site::Node& node : site.nodes) node.cuts->wait_for({"s0", "s1"});
  EXPECT_GE(site.whole_cuts_during(1s), 10);
  site.nodes[2].machine.kill();
  const std::size_t before = site.history.numbers("s0").size();
  site.world.run_for(2s);
  EXPECT_GE(site.history.numbers("s0").size(), before + 10);
  site.expect_right();
}

// number-above-seen
TEST(CutRules, ASuccessorDoesNotReuseTheNumbersOfAPausedLeader) {
  Site site(3);
  site.start_load({});
  site.world.run_for(1s);
  ASSERT_TRUE(site.world.run_until([&] { return site.history.reports.size() % 3 == 0; }));
  // One shard alone hears of the old leader's last cut.
  ASSERT_TRUE(site.world.run_until([&] { return site.history.reports.size() % 3 == 1; }));
  site.nodes[0].machine.pause();
  site.set_leader("n1");
  site.world.run_for(100ms);
  site.nodes[0].machine.resume();
  EXPECT_GE(site.whole_cuts_during(2s), 70);

  std::map<std::uint64_t, std::set<CutId>> by_number;
  for (const auto& report : site.history.reports)
    by_number[report.cut.number].insert(report.cut.id);
  for (const auto& [number, ids] : by_number) EXPECT_EQ(ids.size(), 1) << number;
}

// cuts-only-rise
TEST(CutRules, AGateDropsACutNumberedBelowWhatTheStandbyKnows) {
  Site site(3);
  ASSERT_TRUE(site.world.run_until([&] { return !site.history.reports.empty(); }));
  Site::Node& late = site.nodes[site.history.reports[0].shard == "s1" ? 2 : 1];
  late.gate->raise_number(7);
  site.world.run_for(35ms);
  EXPECT_THAT(site.history.numbers(late.shard), testing::ElementsAre(8));
}

}  // namespace
}  // namespace tidemark::cut
