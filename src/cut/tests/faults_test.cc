// Seeded runs under load and faults. Clock faults are two seconds apart, as cuts assume.
#include <gtest/gtest.h>

#include "cut/tests/site.h"

namespace tidemark::cut {
namespace {

void disturb_a_clock(Site& site) {
  sim::Random& random = site.world.random();
  sim::Clock& clock = random.pick(site.nodes).machine.clock();
  const Nanos size = random.between(50us, random.chance(0.7) ? 3ms : 400ms);
  if (random.chance(0.5)) return clock.stall(size);
  clock.jump(size);
}

void disturb_a_node(Site& site, std::string& leader) {
  sim::Random& random = site.world.random();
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

class Faults : public testing::TestWithParam<std::tuple<std::uint64_t, Method>> {};

TEST_P(Faults, CutsStayRightAndKeepCompleting) {
  const auto [seed, method] = GetParam();
  Site site(2 + seed % 7, seed, method);
  sim::Random& random = site.world.random();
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

class FaultsAroundAHandover : public testing::TestWithParam<std::uint64_t> {};

TEST_P(FaultsAroundAHandover, CutsStayRightAndFindOneLeader) {
  Site site(4 + GetParam() % 5, GetParam());
  sim::Random& random = site.world.random();
  site.slow_down(/*leader_slowness=*/3);
  site.start_load({.mean_gap = 300us});
  std::string leader = "n0";
  site.world.after(random.between(2s, 3s), [&] { disturb_a_clock(site); });
  site.world.run_for(random.between(2s, 2800ms));  // The trial begins at 2 s.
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

INSTANTIATE_TEST_SUITE_P(Seeds, FaultsAroundAHandover, testing::Range<std::uint64_t>(1, 41));

INSTANTIATE_TEST_SUITE_P(Seeds, Faults,
                         testing::Combine(testing::Range<std::uint64_t>(1, 41),
                                          testing::Values(Method::kBoundedTime, Method::kBarrier)));

}  // namespace
}  // namespace tidemark::cut
