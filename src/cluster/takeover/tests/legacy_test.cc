// A backlog is committed cycle by cycle, also when an heir ships a lost host's part of it.
#include <numeric>

#include "env/lane.h"
#include "mirror/shard_key.h"
#include "simulator/tests/backlog_rig.h"
#include "wire/pack.h"

namespace tidemark::takeover {
namespace {

class Legacy : public testing::Test {
 protected:
  void SetUp() override { ASSERT_OK(rig.start_calmly()); }

  void lose_a_host() {
    lost = rig.follower();
    rig.machine(lost).power_cut();
  }

  std::size_t tail_files() {
    std::size_t count = 0;
    for (const std::string& node : rig.config().nodes_of("east")) {
      count += std::ranges::count_if(rig.machine(node).disk().files(), [](const std::string& path) {
        return path.starts_with("/data/tails/");
      });
    }
    return count;
  }

  void expect_a_commit_every(Nanos interval) {
    const Result<Nanos> longest_wait = rig.drain();
    ASSERT_OK(longest_wait);
    EXPECT_LT(*longest_wait / 1ms, interval / 1ms);
  }

  void expect_to_recover() {
    rig.hosts().start(lost);
    ASSERT_OK(rig.catch_up());
    rig.run_for(3s);
    EXPECT_EQ(tail_files(), 0);
  }

  simulator::BacklogRig rig{1, 2};
  std::string lost;
};

// an-heir-ships-the-old-tails
TEST_F(Legacy, AHandoverKeepsTheCutsOfABacklog) {
  rig.write_without_the_link(15s);
  lose_a_host();
  rig.run_for(10s);
  rig.open_a_thin_link();
  expect_a_commit_every(6s);
  expect_to_recover();
}

TEST_F(Legacy, GoesOnWhereTheStandInStopped) {
  rig.write_without_the_link(15s);
  rig.open_a_thin_link();
  rig.run_for(2s);
  lose_a_host();
  expect_a_commit_every(6s);
  expect_to_recover();
}

// tails-keep-a-stand-ins-cuts
TEST_F(Legacy, HasTheStandInsCutsToo) {
  rig.write_without_the_link(2s);
  lose_a_host();
  rig.write_without_the_link(8s);
  rig.open_a_thin_link();
  rig.network().between_sites().bytes_per_second /= 2;
  expect_a_commit_every(8s);
  expect_to_recover();
}

// A neighbour of 0.3.0 would hang up.
TEST_F(Legacy, AStandInTellsNoCutsToANeighbourThatTakesNone) {
  const auto told = std::make_shared<int>();
  rig.network().tap([told](const fake::Network::Route& route, env::Message& message) {
    if (route.service != mirror::kKeeperService || message.head.starts_with(env::kFrameMark))
      return;
    if (!route.is_reply) {
      const auto request = wire::unpack<mirror::proto::ToKeeper>(message.head);
      *told += request && request->has_more_cuts() ? 1 : 0;
    } else if (auto reply = wire::unpack<mirror::proto::FromKeeper>(message.head)) {
      reply->clear_takes_cuts();
      message.head = reply->SerializeAsString();
    }
  });
  rig.write_without_the_link(4s);
  lose_a_host();
  rig.run_for(8s);
  rig.open_a_thin_link();
  expect_a_commit_every(6s);
  EXPECT_EQ(*told, 0);
}

// an-heir-reads-the-trail
TEST_F(Legacy, ReachesBackPastTheOwnersRestart) {
  rig.write_without_the_link(12s);
  lose_a_host();
  rig.hosts().start(lost);
  rig.write_without_the_link(6s);
  rig.machine(lost).power_cut();
  rig.run_for(10s);
  rig.open_a_thin_link();
  expect_a_commit_every(6s);
  expect_to_recover();
}

TEST_F(Legacy, CostsOnlyItsCutsIfTheTailsAreLost) {
  rig.write_without_the_link(15s);
  lose_a_host();
  rig.run_for(10s);
  for (const std::string& node : rig.config().nodes_of("east")) {
    ASSERT_OK(rig.machine(node).disk().remove("/data/tails-pieces"));
  }
  rig.open_a_thin_link();
  EXPECT_OK(rig.drain());
  expect_to_recover();
}

// an-heir-fetches-long-parts
TEST(LongLegacy, TakesFewRoundTrips) {
  simulator::Cluster cluster(1, {.shards = 1,
                                 .data_bytes = 8 * kMiB,
                                 .journal_bytes = 32 * kMiB,
                                 .source_copies = 2,
                                 .move_after = 5s});
  cluster.oracle().expect_handover(true);
  cluster.network().inside_sites().delay = {4500us, 4500us};
  ASSERT_OK(cluster.start(simulator::kLight));
  cluster.run_for(3s);
  cluster.network().partition("east", "west");
  for (int i = 0; i < 10; ++i) {
    cluster.traffic().burst(cluster.traffic().client("east", "s0"), 2 * kMiB);
    cluster.run_for(250ms);
  }
  cluster.machine("east-0").kill();
  const auto parts = std::make_shared<std::vector<std::size_t>>();  // Their sizes.
  cluster.network().tap([parts](const fake::Network::Route& route, const env::Message& message) {
    if (route.service != mirror::kKeeperService || !route.is_reply || message.body.empty()) return;
    parts->push_back(message.body.size());
  });
  cluster.run_for(10s);
  parts->clear();
  cluster.network().heal_all();
  ASSERT_OK(simulator::await_drain(cluster));
  const std::size_t bytes = std::reduce(parts->begin(), parts->end());
  ASSERT_GT(bytes, 8 * kMiB);
  EXPECT_GT(bytes / parts->size(), 512 * kKiB);
}

}  // namespace
}  // namespace tidemark::takeover
