// Machines that work for only a moment at a time.
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

class ComingAndGoing : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, ComingAndGoing, testing::Values(1, 2));

// return-to-mirrors-at-once
TEST_P(ComingAndGoing, AHostWhoseNetworkFlapsHoldsNoImageBack) {
  Cluster cluster(GetParam(), Shape{.cut_period = 100ms, .mirrors = config::Mirrors::kOn});
  cluster.network().between_sites().delay = {17ms, 19ms};
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(3s);
  const std::string number = cluster.fresh_status("east").leader == "east-0" ? "1" : "0";
  const std::string host = "east-" + number;
  const Client& client = cluster.traffic().client("east", "s" + number);
  auto& without_etcd = cluster.world().etcd("east").faults().unreachable_from;
  auto flap = [&] {
    cluster.network().isolate(host);
    without_etcd = {host};
    cluster.run_for(8s);
    cluster.network().rejoin(host);
    without_etcd.clear();
  };
  flap();
  auto answers_unmirrored = [&, before = client.answers()] {
    const auto shard = first_shard_of(cluster, host);
    return client.answers() > before && shard.phase() == admin::proto::ShardStatus::SERVING &&
           !shard.is_mirrored();
  };
  std::ignore = cluster.world().run_until(answers_unmirrored, 5s);
  for (int count = 0; count < 5; ++count) {
    flap();
    EXPECT_LT(cluster.fresh_status("west").lag.value_or(1h) / 1s, 10) << count;
    cluster.run_for(50ms);
  }
  EXPECT_OK(cluster.catch_up());
}

// Each disk stands still for up to 3 s, and then ends only the jobs that were under way. A fake
// disk looks at its delay every 20 ms, so a shorter spell of work would mostly go unnoticed.
TEST_P(ComingAndGoing, StandbyDisksThatStallOftenHoldNoImageBack) {
  constexpr Nanos kSpell = 21ms;
  Cluster cluster(GetParam(), Shape{.journal_bytes = 32 * kMiB, .cut_period = 100ms});
  ASSERT_OK(cluster.start(kLight));
  fake::World& world = cluster.world();
  Lifetime lifetime;
  std::function<void(std::string)> toggle = [&](const std::string& node) {
    Nanos& delay = cluster.machine(node).timing().disk;
    delay = delay == 1h ? kSpell + 1ms : Nanos(1h);
    world.after(delay == 1h ? world.random().between(1ms, 3000ms) : kSpell,
                lifetime.guard([&, node] { toggle(node); }));
  };
  toggle("west-0");
  toggle("west-1");
  for (int second = 0; second < 90; ++second) {
    cluster.run_for(1s);
    ASSERT_LT(cluster.fresh_status("west").lag.value_or(1h) / 1s, 15) << second;
  }
}

}  // namespace
}  // namespace tidemark::simulator
