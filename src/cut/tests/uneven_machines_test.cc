// Sixty machines whose messages cost them time, some of them twice as slow as others.
#include <gtest/gtest.h>

#include "cut/tests/site.h"

namespace tidemark::cut {
namespace {

void slow_down(Site& site, double leader_slowness) {
  site.world.network().inside_sites().delay = {150us, 300us};
  for (Site::Node& node : site.nodes) {
    const double drawn = 1 + static_cast<double>(site.world.random().below(1000)) / 1000;
    site.restart_behind_tunnel(node,
                               {.slowness = &node == &site.nodes[0] ? leader_slowness : drawn});
  }
  site.nodes[0].tunnel->set_chatter(2000);
  site.set_leader("n0");
  site.start_load({.mean_gap = 13us, .reads = 0, .disk = {30us, 300us}});
}

// Of the newest complete cut, sorted.
std::vector<Nanos> ages_during(Site& site, Nanos duration) {
  const Nanos from = site.world.now();
  site.replies = site.replies_held_over_1ms = 0;
  site.world.run_for(duration);
  EXPECT_LE(site.longest_hold, 2ms);
  EXPECT_LT(site.replies_held_over_1ms, site.replies / 100);
  return site.history.ages(from, from + duration);
}

Nanos p99(const std::vector<Nanos>& sorted) { return sorted[sorted.size() * 99 / 100]; }

TEST(UnevenMachines, ChecksDoNotKeepAQueueStandingAtASlowLeader) {
  Site site(60);
  slow_down(site, 2);
  site.world.run_for(1s);
  EXPECT_LT(p99(ages_during(site, 3s)), 150ms);
  site.expect_right();
}

}  // namespace
}  // namespace tidemark::cut
