// Seeded runs under load and faults. Clock faults are two seconds apart, as cuts assume.
#include <gtest/gtest.h>

#include "cut/tests/site.h"

namespace tidemark::cut {
namespace {

void disturb_a_clock(Site& site) {
  fake::Random& random = site.world.random();
  fake::Clock& clock = random.pick(site.nodes).machine.clock();
  const Nanos size = random.between(50us, random.chance(0.7) ? 3ms : 400ms);
  if (random.chance(0.5)) return clock.stall(size);
  clock.jump(size);
}

void disturb_a_node(Site& site, std::string& leader) {
  fake::Random& random = site.world.random();
  Site::Node& node = random.pick(site.nodes);
  const Nanos length = random.between(1ms, 300ms);
  switch (random.below(5)) {
    case 0:
      node.machine.pause();
      site.world.run_for(length);
      return node.machine.resume();
    case 1:
      site.world.network().isolate(node.machine.name());
      site.world.run_for(length);
      return site.world.network().heal_all();
    case 2:
      site.restart(node);
      return node.cuts->set_leader(leader);
    case 3:
      node.gate.reset();
      site.world.run_for(length / 10);
      return site.join(node);
    default:  // The news spreads slowly, so two nodes lead for a while.
      leader = node.machine.name();
      for (Site::Node& follower : site.nodes) {
        follower.cuts->set_leader(leader);
        site.world.run_for(random.between(0ms, length / 8));
      }
  }
}

class Faults : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Faults, CutsStayRightAndKeepCompleting) {
  const std::uint64_t seed = GetParam();
  Site site(2 + seed % 7, seed);
  if (seed % 3 == 0) site.await_every_vouch();
  fake::Random& random = site.world.random();
  site.world.network().inside_sites().delay = {20us, random.between(30us, 700us)};
  site.start_load({.mean_gap = 150us});
  std::string leader = "n0";
  for (int round = 0; round < 4; ++round) {
    site.world.after(random.between(0ms, 400ms), [&] { disturb_a_clock(site); });
    for (int fault = 0; fault < round; ++fault) {
      disturb_a_node(site, leader);
      site.world.run_for(random.between(0ms, 100ms));
    }
    site.world.run_for(1800ms);
    EXPECT_GE(site.whole_cuts_during(1s), 30) << "round " << round;
  }
  site.expect_right();
}

class FaultsOnSlowMachines : public testing::TestWithParam<std::uint64_t> {};

TEST_P(FaultsOnSlowMachines, CutsStayRightAndFindOneLeader) {
  Site site(4 + GetParam() % 5, GetParam());
  if (GetParam() % 3 == 0) site.await_every_vouch();
  fake::Random& random = site.world.random();
  site.slow_down(/*leader_slowness=*/3);
  site.start_load({.mean_gap = 300us});
  std::string leader = "n0";
  site.world.after(random.between(2s, 3s), [&] { disturb_a_clock(site); });
  site.world.run_for(random.between(2s, 2800ms));
  for (int round = 0; round < 2; ++round) {
    for (int fault = 0; fault < 2; ++fault) {
      disturb_a_node(site, leader);
      site.world.run_for(random.between(0ms, 100ms));
    }
    site.world.run_for(random.between(1800ms, 2600ms));
    EXPECT_GE(site.whole_cuts_during(1s), 5) << "round " << round;
  }
  site.expect_right();
}

class ClockFaults : public testing::TestWithParam<std::uint64_t> {};

// Faults of about a round trip, as close together as cuts allow, are the hardest to tell.
TEST_P(ClockFaults, BreakNoOrderAndUnderstateNoLag) {
  Site site(4, GetParam());
  fake::Random& random = site.world.random();
  const Nanos most = random.between(100us, 2ms);
  site.world.network().inside_sites().delay = {20us, most};
  site.start_load({.mean_gap = 150us, .reads = 0.1, .disk = {0us, random.between(10us, 2 * most)}});
  for (int fault = 0; fault < 6; ++fault) {
    site.world.run_for(1600ms + random.between(0ms, 25ms));
    // Half of them fall between a mark and the exchange that places its cut.
    if (random.chance(0.5)) {
      site.run_until_marked(random.pick(site.nodes));
      site.world.run_for(random.between(0us, 4 * most));
    }
    fake::Clock& clock = random.pick(site.nodes).machine.clock();
    const Nanos size = random.between(50us, 4 * most);
    random.chance(0.5) ? clock.stall(size) : clock.jump(size);
  }
  EXPECT_GE(site.whole_cuts_during(1s), 10);
  site.expect_right();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClockFaults, testing::Range<std::uint64_t>(1, 41));

INSTANTIATE_TEST_SUITE_P(Seeds, FaultsOnSlowMachines, testing::Range<std::uint64_t>(1, 41));

INSTANTIATE_TEST_SUITE_P(Seeds, Faults, testing::Range<std::uint64_t>(1, 41));

}  // namespace
}  // namespace tidemark::cut
