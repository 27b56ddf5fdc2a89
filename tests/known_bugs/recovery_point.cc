// One machine's trouble holds the whole image back. test_open_recovery_point.py says why each
// fails.
#include "node/tests/group.h"
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

// With no oracle, which would read volumes of this size at each commit.
constexpr Shape kLarge{.data_bytes = 32 * kMiB,
                       .journal_bytes = 16 * kMiB,
                       .cut_period = 100ms,
                       .mirrors = config::Mirrors::kOn};

// Writes 640 KiB a second to east-1 alone, for 45 s.
void expect_the_image_to_follow(node::Group& group) {
  constexpr std::uint64_t kBytes = 64 * kKiB;
  const auto volume = group.open("east", "s1.data").value();
  for (std::uint64_t step = 0; step < 450; ++step) {
    Bytes data(kBytes, '\0');
    for (char& byte : data) byte = static_cast<char>(group.world.random().next());
    volume->write(step * kBytes, data, false, [](const Status&) {});
    group.world.run_for(100ms);
  }
  SCOPED_TRACE("the promise");
  EXPECT_LT(group.look("west").lag.value_or(1h) / 1s, 30);
}

Status start_and_rest(node::Group& group) {
  TRY(group.start_all());
  TRY(group.await_protection());
  group.stop_writes();
  group.world.run_for(2s);
  return {};
}

TEST(KnownBug, AThinRouteOnALongLinkHoldsNoImageBack) {
  node::Group group(1, kLarge);
  group.world.network().between_sites().delay = {200ms, 202ms};
  fake::LinkConditions& route = group.world.network().own_route("east-1");
  ASSERT_OK(start_and_rest(group));
  route.bytes_per_second = 150 * kKiB;
  expect_the_image_to_follow(group);
}

// Writes are journaled many to a job, so they keep up.
TEST(KnownBug, AHostThatShipsSlowlyAtAnyPriorityHoldsNoImageBack) {
  node::Group group(1, kLarge);
  ASSERT_OK(start_and_rest(group));
  fake::Timing& timing = group.machine("east-1").timing();
  timing.urgent_job = timing.background_job = {300ms, 300ms};
  expect_the_image_to_follow(group);
}

TEST(KnownBug, AHostWhoseNetworkFlapsHoldsNoImageBack) {
  Cluster cluster(1, Shape{.cut_period = 100ms, .mirrors = config::Mirrors::kOn});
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
  std::ignore = cluster.await("an answer", answers_unmirrored, 5s);
  for (int count = 0; count < 5; ++count) {
    flap();
    cluster.run_for(50ms);
  }
  SCOPED_TRACE("the promise");
  EXPECT_LT(cluster.fresh_status("west").lag.value_or(1h) / 1s, 30);
}

// Each disk stands still for up to 3 s, and then works for a few milliseconds.
TEST(KnownBug, StandbyDisksThatStallOftenHoldNoImageBack) {
  Cluster cluster(1, Shape{.journal_bytes = 32 * kMiB, .cut_period = 100ms});
  ASSERT_OK(cluster.start(kLight));
  fake::World& world = cluster.world();
  Lifetime lifetime;
  std::function<void(std::string)> toggle = [&](const std::string& node) {
    Nanos& delay = cluster.machine(node).timing().disk;
    delay = delay == 0ns ? 1h : 0h;
    world.after(world.random().between(1ms, delay == 0ns ? 2ms : 3000ms),
                lifetime.guard([&, node] { toggle(node); }));
  };
  toggle("west-0");
  toggle("west-1");
  for (int second = 0; second < 90; ++second) {
    cluster.run_for(1s);
    SCOPED_TRACE("the promise");
    ASSERT_LT(cluster.fresh_status("west").lag.value_or(1h) / 1s, 30) << second;
  }
}

// A volume is removed, and the standby is promoted before it has heard of that.
TEST(KnownBug, ARejoinProtectsAVolumeThatItsConfigLacked) {
  node::Group group(1, {.east_nodes = 2, .shards = 2});
  ASSERT_OK(start_and_rest(group));
  const config::Config whole = group.file;
  group.file.shards.at("s1").volumes.pop_back();
  group.leave_alone("s1.data");
  for (const std::string& node : whole.nodes_of("west")) group.machine(node).kill();
  ASSERT_OK(group.spread_from("east-0"));
  for (const std::string& node : whole.nodes_of("east")) group.machine(node).kill();
  group.file = whole;
  for (const std::string& node : whole.nodes_of("west")) group.start(node);
  group.world.run_for(3s);
  ASSERT_OK(group.fail_over());
  std::ignore = group.rejoin_east();  // It cannot end without the volume.
  ASSERT_OK(group.reload());
  SCOPED_TRACE("the promise");
  EXPECT_OK(group.await_protection("east"));
}

}  // namespace
}  // namespace tidemark::simulator
