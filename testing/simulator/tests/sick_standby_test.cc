// One standby node is sick, or was away. The sound copies carry on, and bring it in step.
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr Shape kThreeByThree{.west_nodes = 3, .data_bytes = 2 * kMiB};

struct Sickness {
  const char* name;
  const char* complaint;
  void (*begin)(fake::Machine&);
};

void mend(fake::Machine& machine) {
  machine.timing().disk = {};
  machine.starve({}, {});
  machine.disk().faults() = {};
}

// As the source sees it, which is a little more than the truth.
Nanos highest_lag(Cluster& cluster, Nanos duration) {
  Nanos highest{};
  for (const Nanos end = cluster.world().now() + duration; cluster.world().now() < end;) {
    cluster.run_for(10ms);
    for (const std::string& node : cluster.config().nodes_of("east")) {
      const auto shard = first_shard_of(cluster, node);
      if (shard.has_lag_ns()) highest = std::max(highest, Nanos{shard.lag_ns()});
    }
  }
  return highest;
}

bool are_all_in_step(Cluster& cluster, const std::string& node) {
  return std::ranges::all_of(cluster.hosts().node(node)->status({}).shards(),
                             [](const auto& shard) { return shard.is_in_step(); });
}

void start_with_two_copies(Cluster& cluster) {
  ASSERT_OK(cluster.start());
  ASSERT_OK(cluster.catch_up());
  cluster.traffic().start();
  cluster.run_for(1s);
}

class SickStandby : public testing::TestWithParam<Sickness> {};

TEST_P(SickStandby, CostsUnderASecondAndIsNamed) {
  for (const std::string node : {"west-0", "west-1", "west-2"}) {
    Cluster cluster(1, kThreeByThree);
    start_with_two_copies(cluster);
    GetParam().begin(cluster.machine(node));
    EXPECT_LT(highest_lag(cluster, 12s), 1s) << node;
    EXPECT_THAT(cluster.fresh_status("west").problems,
                Contains(testing::AllOf(HasSubstr(node), HasSubstr(GetParam().complaint))));
    mend(cluster.machine(node));
    EXPECT_LT(highest_lag(cluster, 5s), 1s) << node;
    EXPECT_OK(cluster.catch_up());
  }
}

TEST_P(SickStandby, NeverHoldsTheOnlyImage) {
  for (int step = 1; step <= 12; ++step) {
    Cluster cluster(step, kThreeByThree);
    start_with_two_copies(cluster);
    fake::Machine& sick = cluster.machine(fmt::format("west-{}", step % 3));
    GetParam().begin(sick);
    cluster.run_for(step * step * 40ms);
    cut_power(cluster, "east");
    sick.power_cut();
    cluster.run_for(2s);
    EXPECT_OK(cluster.promote("west")) << "step " << step;
  }
}

INSTANTIATE_TEST_SUITE_P(
    Each, SickStandby,
    testing::Values(
        Sickness{"SlowDisk", "disk is slow", [](fake::Machine& m) { m.timing().disk = 400ms; }},
        Sickness{"HungDisk", "disk hangs", [](fake::Machine& m) { m.timing().disk = fake::kHung; }},
        Sickness{"FullDisk", "disk is full",
                 [](fake::Machine& m) { m.disk().faults().capacity = m.disk().bytes_used(); }},
        Sickness{"Starved", "starved", [](fake::Machine& m) { m.starve(2ms, 200ms); }}),
    [](const auto& each) { return each.param.name; });

// It makes a little progress, and its partner's syncs are too slow for it to seem prompt.
TEST(StarvedStandby, GivesWayThoughItsPartnerSeemsLate) {
  Cluster cluster(2, kThreeByThree);
  ASSERT_OK(cluster.start());
  ASSERT_OK(cluster.catch_up());
  cluster.traffic().start();
  for (const std::string& node : cluster.config().nodes_of("west")) {
    cluster.machine(node).timing().disk = 60ms;
  }
  cluster.run_for(11s);
  fake::Machine& starved = cluster.machine("west-2");
  starved.starve(2ms, 200ms);
  starved.timing().background_job = {200ms, 200ms};
  for (Nanos passed{}; passed < 12s; passed += 1s) {
    cluster.run_for(1s);
    ASSERT_LT(cluster.fresh_status("east").lag.value_or(1h) / 1s, 7) << passed / 1s;
  }
  cut_power(cluster, "east");
  starved.power_cut();
  cluster.run_for(2s);
  EXPECT_OK(cluster.promote("west"));
}

// A new channel needs the source's disk, and may send a backlog again.
TEST(StalledStandby, KeepsItsChannelsIfEveryDiskStallsAtOnce) {
  Cluster cluster(1, kThreeByThree);
  start_with_two_copies(cluster);
  int on_new_channels = 0;
  cluster.network().tap([&](const fake::Network::Route& route, env::Message&) {
    on_new_channels += route.service.starts_with("ship/") && route.from.starts_with("east");
  });
  for (const Nanos stall : {300ms, 1200ms, 1900ms}) {
    for (const Nanos disk : {fake::kHung, 0ns}) {
      for (const std::string& node : cluster.config().nodes_of("west")) {
        cluster.machine(node).timing().disk = disk;
      }
      cluster.run_for(disk == 0ns ? 5s : stall);
    }
  }
  EXPECT_EQ(on_new_channels, 0);
  EXPECT_OK(cluster.catch_up());
}

TEST(ReturningStandby, GetsTheCommittedCutWhileTheLinkIsDown) {
  for (int seed = 0; seed < 24; ++seed) {
    Cluster cluster(seed, kTwoShards);
    start_with_two_copies(cluster);
    seed % 4 < 2 ? cluster.hosts().stop("west-0") : cluster.hosts().wipe("west-0");
    cluster.run_for(2s);
    cluster.traffic().burst(cluster.traffic().client("east", "s0"), 300 * kKiB);
    cluster.run_for(seed * 3ms);
    cluster.network().partition("east", "west");
    cluster.run_for(200ms);
    if (seed % 2 == 1) cluster.hosts().start("west-1");  // It forgets what the other lacks.
    cluster.hosts().start("west-0");
    cluster.run_for(8s);
    ASSERT_TRUE(are_all_in_step(cluster, "west-0")) << "seed " << seed;
    cut_power(cluster, "east");
    cluster.machine("west-1").power_cut();
    cluster.run_for(2s);
    EXPECT_OK(cluster.promote("west")) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tidemark::simulator
