// One machine's route to the other site answers, but carries too little.
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;

Status start_and_rest(Cluster& cluster) {
  TRY(cluster.start(kLight));
  TRY(cluster.catch_up());
  cluster.run_for(2s);
  return {};
}

void expect_commits_past_a_thin_route(const Shape& shape, const std::string& node) {
  Cluster cluster(1, shape);
  cluster.network().between_sites().delay = {17ms, 19ms};
  fake::LinkConditions& route = cluster.network().own_route(node);
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(2s);
  route.bytes_per_second = 20 * kKiB;
  cluster.traffic().start({.chain_gap = 200ms, .longest_chain = 5});
  // A host then brings nothing, and is left behind.
  if (node.starts_with("east")) cluster.network().reset(node, "west");
  for (Nanos passed{}; passed < 35s; passed += 1s) {
    cluster.run_for(1s);
    ASSERT_LT(cluster.fresh_status("west").lag.value_or(1h) / 1s, 25) << passed / 1s;
  }
}

TEST(ThinRoute, AStandbyNodeWithAThinRouteHoldsNoImageBack) {
  expect_commits_past_a_thin_route({.west_nodes = 3}, "west-0");
}

TEST(ThinRoute, AHostWithAThinRouteHoldsNoImageBack) {
  expect_commits_past_a_thin_route({}, "east-1");
}

TEST(ThinRoute, AHostWhoseBacklogTricklesOverAThinRouteTakesAnother) {
  Cluster cluster(1, with_data_bytes({}, 32 * kMiB));
  fake::LinkConditions& route = cluster.network().own_route("east-1");
  ASSERT_OK(start_and_rest(cluster));
  route.bytes_per_second = 100 * kKiB;
  for (std::uint64_t at = 0; at < 32 * kMiB; at += 64 * kKiB) {
    cluster.traffic().client("east", "s1").write({1, at, 64 * kKiB}, false);
    cluster.run_for(100ms);
  }
  EXPECT_LT(cluster.fresh_status("west").lag.value_or(1h) / 1s, 30);
}

void write_for(Cluster& cluster, const std::vector<std::string>& shards, Nanos duration) {
  for (std::int64_t step = 0; step < duration / 100ms; ++step) {
    for (const std::string& shard : shards) {
      cluster.traffic().client("east", shard).write({1, step % 14 * 32 * kKiB, 32 * kKiB}, false);
    }
    cluster.run_for(100ms);
  }
}

class ThinRouteOf : public testing::TestWithParam<std::pair<std::string, std::string>> {};

TEST_P(ThinRouteOf, IsNamedUntilItIsMended) {
  Cluster cluster(1, Shape{.cut_period = 100ms});
  fake::LinkConditions& route = cluster.network().own_route(GetParam().first);
  ASSERT_OK(start_and_rest(cluster));
  route.bytes_per_second = 60 * kKiB;
  write_for(cluster, {"s1"}, 35s);
  EXPECT_LT(cluster.fresh_status("west").lag.value_or(1h), 1s);
  EXPECT_THAT(cluster.fresh_status("east").problems, Contains(HasSubstr(GetParam().second)));
  route.bytes_per_second = 0;
  cluster.run_for(25s);
  EXPECT_THAT(cluster.fresh_status("east").problems, testing::IsEmpty());
  ASSERT_OK(cluster.catch_up());
  EXPECT_OK(cluster.promote("west"));
}

INSTANTIATE_TEST_SUITE_P(, ThinRouteOf,
                         testing::Values(std::pair("east-1",
                                                   "s1: ships by way of east-2, as the route"),
                                         std::pair("west-1", "to west-1 is thin")),
                         [](const auto& test) { return test.param.first.substr(0, 4); });

TEST(ThinRoute, IsLeftWithinTheCap) {
  constexpr std::uint64_t kCap = 150 * kKiB;
  config::Config config = config_of({.cut_period = 100ms});
  config.bandwidth_cap = kCap;
  Cluster cluster(1, config);
  fake::LinkConditions& route = cluster.network().own_route("east-1");
  ASSERT_OK(start_and_rest(cluster));
  route.bytes_per_second = 30 * kKiB;
  write_for(cluster, {"s1", "s1"}, 15s);
  EXPECT_THAT(cluster.fresh_status("east").problems, Contains(HasSubstr("is thin")));
  const std::uint64_t before = cluster.network().bytes_sent("east", "west");
  write_for(cluster, {"s1", "s1"}, 20s);
  EXPECT_LT(cluster.network().bytes_sent("east", "west") - before, 21 * kCap);
}

TEST(ThinRoute, IsNotSuspectedOnALinkThatIsSlowForEverybody) {
  Cluster cluster(1, Shape{.cut_period = 100ms});
  ASSERT_OK(start_and_rest(cluster));
  cluster.network().between_sites().bytes_per_second = 120 * kKiB;
  cluster.network().between_sites().stall_chance = 0.05;
  for (int second = 0; second < 30; ++second) {
    write_for(cluster, {"s0", "s1"}, 1s);
    ASSERT_THAT(cluster.fresh_status("east").problems, testing::Not(Contains(HasSubstr("thin"))));
  }
}

}  // namespace
}  // namespace tidemark::simulator
