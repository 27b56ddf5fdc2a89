#include "simulator/tests/restored_etcd.h"

namespace tidemark::simulator {
namespace {

// going-alone-has-a-position
TEST(RestoredEtcd, HandsOverNoIdleShardThatWentAlone) {
  Cluster cluster(1, kMirroredPair);
  ASSERT_OK(forget_that_it_went_alone(cluster, /*has_link=*/true));
  EXPECT_OK(cluster.catch_up());
}

// ask-again-after-a-freeze
TEST(RestoredEtcd, ALeaderThatWasFrozenHandsNothingOverOnASealThatWasBrokenMeanwhile) {
  Cluster cluster(1, {.east_nodes = 4, .shards = 1, .source_copies = 2, .move_after = 1s});
  ASSERT_OK(start_mirrored(cluster));
  fake::Etcd& etcd = cluster.world().etcd("east");
  cluster.machine("east-0").kill();
  ASSERT_OK(await_key_of_s0(cluster, mirror::ShardKey::SEALED));
  cluster.run_for(2s);
  const std::string leader = cluster.hosts().node("east-1")->status({}).leader();
  const auto sealed = etcd.snapshot();
  cluster.machine(leader).pause();
  cluster.network().isolate(leader);
  cluster.hosts().start("east-0");
  Client& client = cluster.traffic().client("east", "s0");
  ASSERT_OK(cluster.await("the owner", [&] { return client.is_ready(); }));
  client.write({.length = 512}, true);
  ASSERT_OK(await_answers(cluster));
  cluster.run_for(5s);
  cluster.machine("east-0").power_cut();
  etcd.roll_back(sealed);
  cluster.network().heal_all();
  cluster.machine(leader).resume();
  cluster.run_for(3s);
  EXPECT_THAT(cluster.hosts().node(leader)->record().epoch().moves(), testing::IsEmpty());
  cluster.hosts().start("east-0");
  EXPECT_OK(cluster.catch_up());
}

}  // namespace
}  // namespace tidemark::simulator
