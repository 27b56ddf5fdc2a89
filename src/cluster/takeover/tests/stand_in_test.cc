#include <gmock/gmock.h>

#include "simulator/expect.h"
#include "takeover/tests/site.h"

namespace tidemark::takeover {
namespace {

TEST(StandIn, KeepsToTheCap) {
  constexpr std::uint64_t kCap = 200'000;
  config::Config config = simulator::config_of({.shards = 1});
  config.bandwidth_cap = kCap;
  simulator::Cluster site(1, config);
  ASSERT_OK(site.start(kLightLoad));
  site.run_for(3s);
  site.traffic().stop();
  site.network().partition("east", "west");
  for (int i = 0; i < 8; ++i) {
    site.traffic().burst(site.traffic().client("east", "s0"), 512 * kKiB);
    site.run_for(200ms);
  }
  site.machine("east-0").kill();
  site.network().heal_all();
  auto backlog = [&] { return site.fresh_status("east").backlog_bytes; };
  for (int i = 0; i < 1000 && !site.fresh_status("east").is_connected; ++i) site.run_for(20ms);
  site.run_for(5s);
  EXPECT_GT(backlog(), 4 * kMiB - 10 * kCap);
  for (int i = 0; i < 60 && backlog() != 0; ++i) site.run_for(1s);
  EXPECT_TRUE(site.fresh_status("east").is_connected);
  EXPECT_EQ(backlog(), 0);
}

}  // namespace
}  // namespace tidemark::takeover
