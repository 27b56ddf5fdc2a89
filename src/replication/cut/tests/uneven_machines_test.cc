// Sixty machines whose messages cost them time, some of them twice as slow as others.
#include <gtest/gtest.h>

#include "cut/tests/site.h"

namespace tidemark::cut {
namespace {

const Site::Load kPeak{.mean_gap = 13us, .reads = 0, .disk = {30us, 300us}};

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
  site.slow_down(/*leader_slowness=*/2);
  site.start_load(kPeak);
  site.world.run_for(1s);
  EXPECT_LT(p99(ages_during(site, 2s)), 150ms);
  site.expect_right();
}

TEST(UnevenMachines, TheLongPeriodOfAnIdleSiteDoesNotOutlastIt) {
  Site site(60);
  site.slow_down(/*leader_slowness=*/1);
  site.world.run_for(5s);
  site.start_load(kPeak);
  site.world.run_for(100ms);
  EXPECT_LT(ages_during(site, 2s).back(), 100ms);
  site.expect_right();
}

}  // namespace
}  // namespace tidemark::cut
