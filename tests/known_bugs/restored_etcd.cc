// test_restored_etcd.py says why each fails.
#include "simulator/tests/restored_etcd.h"

namespace tidemark::simulator {
namespace {

TEST(KnownBug, AShardThatWentAloneUnseenIsNotHandedOver) {
  Cluster cluster(1, kMirroredPair);
  ASSERT_OK(forget_that_it_went_alone(cluster, /*has_link=*/false));
  SCOPED_TRACE("the promise");
  EXPECT_OK(cluster.oracle().verdict());
}

// The link is up, but the write is not across yet. The shard's only mirror is the leader.
TEST(KnownBug, NoCutPassesAShardThatWentAloneBesideAHungLeader) {
  Shape shape = kMirroredPair;
  shape.shards = 2;
  Cluster cluster(1, shape);
  ASSERT_OK(start_mirrored(cluster));
  const std::string leader = cluster.hosts().node("east-0")->status({}).leader();
  const auto [owner, shard] =
      leader == "east-0" ? std::pair("east-1", "s1") : std::pair("east-0", "s0");
  const auto backup = cluster.world().etcd("east").snapshot();
  cluster.machine(leader).pause();
  cluster.network().partition(owner, leader);
  cluster.traffic().client("east", shard).write({.length = 512}, true);
  ASSERT_OK(await_answers(cluster));
  cluster.machine(owner).power_cut();
  cluster.world().etcd("east").roll_back(backup);
  cluster.machine(leader).resume();
  cluster.run_for(12s);
  SCOPED_TRACE("the promise");
  EXPECT_OK(cluster.oracle().verdict());
}

TEST(KnownBug, AnHeirThatSleptLosesNoWriteWhenEtcdShowsItsHandoverAgain) {
  Cluster cluster(1, {.shards = 1, .source_copies = 2, .move_after = 1s});
  ASSERT_OK(start_mirrored(cluster));
  fake::Etcd& etcd = cluster.world().etcd("east");
  cluster.machine("east-0").power_cut();
  ASSERT_OK(await_key_of_s0(cluster, mirror::ShardKey::SEALED));
  const auto sealed = etcd.snapshot();
  ASSERT_TRUE(cluster.world().run_until(
      [&] { return !cluster.hosts().node("east-1")->record().epoch().moves().empty(); }));
  const auto handed_over = etcd.snapshot();
  cluster.run_for(10ms);
  cluster.machine("east-1").pause();
  cluster.machine("east-2").power_cut();
  etcd.roll_back(sealed);
  cluster.hosts().start("east-0");
  Client& client = cluster.traffic().client("east", "s0");
  ASSERT_OK(cluster.await("the old owner", [&] { return client.is_ready(); }));
  cluster.network().partition("east-0", "west");
  client.write({.length = 512}, true);
  ASSERT_OK(await_answers(cluster));
  etcd.roll_back(handed_over);
  cluster.hosts().start("east-2");
  cluster.machine("east-1").resume();
  cluster.run_for(10s);
  cluster.network().heal_all();
  SCOPED_TRACE("the promise");
  EXPECT_OK(cluster.catch_up());
}

}  // namespace
}  // namespace tidemark::simulator
