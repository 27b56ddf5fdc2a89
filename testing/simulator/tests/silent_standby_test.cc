// One standby machine stops without a word. Its channels stay open for seconds.
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

class SilentStandby : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    cluster.network().between_sites().delay = {17ms, 18ms};
    ASSERT_OK(cluster.start());
    ASSERT_OK(cluster.catch_up());
    cluster.traffic().start();
    cluster.run_for(1s + GetParam() * 7ms);
  }

  std::string node_after_leader(int steps) {
    const std::string leader = cluster.hosts().node("west-0")->membership()->leader();
    return fmt::format("west-{}", (leader.back() - '0' + steps) % 3);
  }

  // As the source sees it, which is a little more than the truth.
  std::int64_t highest_lag_ms(Nanos duration) {
    Nanos highest{};
    for (const Nanos end = cluster.world().now() + duration; cluster.world().now() < end;) {
      cluster.run_for(5ms);
      for (const std::string& node : cluster.config().nodes_of("east")) {
        highest = std::max(highest, Nanos{first_shard_of(cluster, node).lag_ns()});
      }
    }
    return highest / 1ms;
  }

  Cluster cluster{static_cast<std::uint64_t>(GetParam()),
                  Shape{.west_nodes = 3, .data_bytes = 2 * kMiB, .journal_bytes = 4 * kMiB}};
};

// leave-a-silent-copy
TEST_P(SilentStandby, CostsUnderHalfASecondAndIsNotNeededToPromote) {
  cluster.machine(node_after_leader(1 + GetParam() % 2)).power_cut();
  EXPECT_LT(highest_lag_ms(5s), 500);
  cut_power(cluster, "east");
  EXPECT_OK(cluster.promote("west"));
}

TEST_P(SilentStandby, CostsUnderTwoSecondsIfItLeads) {
  cluster.machine(node_after_leader(0)).power_cut();
  EXPECT_LT(highest_lag_ms(5s), 2000);
}

TEST_P(SilentStandby, CostsNoMoreWhenItWakes) {
  fake::Machine& machine = cluster.machine(node_after_leader(1));
  machine.pause();
  EXPECT_LT(highest_lag_ms(150ms + GetParam() * 150ms), 500);
  machine.resume();
  EXPECT_LT(highest_lag_ms(5s), 500);
  EXPECT_OK(cluster.catch_up());
}

TEST_P(SilentStandby, InTurnNeverCostsMuchMoreThanThePausesThemselves) {
  fake::Random& random = cluster.world().random();
  std::int64_t highest = 0;
  for (int turn = 0; turn < 8; ++turn) {
    fake::Machine& machine = cluster.machine(node_after_leader(static_cast<int>(random.below(3))));
    machine.pause();
    highest = std::max(highest, highest_lag_ms(random.between(150ms, 900ms)));
    machine.resume();
    highest = std::max(highest, highest_lag_ms(random.between(5ms, 800ms)));
  }
  EXPECT_LT(highest, 2000);
  EXPECT_OK(cluster.catch_up());
}

TEST_P(SilentStandby, IsNotWhatAStalledPathIsTakenFor) {
  const std::string node = node_after_leader(1);
  auto streams = [&] {
    const auto status = cluster.hosts().node(node)->status({});
    return std::ranges::count_if(status.shards(), [](auto& one) { return one.is_connected(); });
  };
  ASSERT_EQ(streams(), 1);
  cluster.network().partition("east", node);
  cluster.run_for(1s);
  cluster.network().heal("east", node);
  cluster.run_for(1s);
  EXPECT_EQ(streams(), 1);
  EXPECT_OK(cluster.catch_up());
}

INSTANTIATE_TEST_SUITE_P(Seeds, SilentStandby, testing::Range(0, 6));

}  // namespace
}  // namespace tidemark::simulator
