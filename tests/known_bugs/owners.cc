// Open bugs of handovers, mirrors and who takes part in cuts. test_open_owners.py says why each
// fails.
#include "simulator/tests/scenario.h"
#include "wire/pack.h"

namespace tidemark::simulator {
namespace {

TEST(KnownBug, AShardKeepsItsMirrorsWhenAVolumeGrows) {
  Cluster cluster(1, {.shards = 1});
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(3s);
  for (const char* node : {"west-0", "west-1"}) cluster.machine(node).kill();
  cluster.run_for(3s);
  ASSERT_TRUE(first_shard_of(cluster, "east-0").is_mirrored());
  config::Config file = cluster.config();
  file.shards.at("s0").volumes.back().size += 64 * kKiB;
  cluster.edit(file);
  admin::Desk desk = cluster.desk();
  ASSERT_OK(cluster.hosts().reload(desk));
  cluster.run_for(3s);
  SCOPED_TRACE("the promise");
  EXPECT_TRUE(first_shard_of(cluster, "east-0").is_mirrored());
}

// They enter it as on the order of 0.1.0's command, which signs nothing.
TEST(KnownBug, TwoNodesCannotFenceTheSourceWithAnUnsignedEpoch) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(2s);
  cluster.network().partition("east", "west");
  cluster.run_for(1s);
  admin::proto::Request order;
  order.mutable_enter()->set_number(2);
  order.mutable_enter()->set_source_site("west");
  *order.mutable_enter()->mutable_parent_cut() =
      cluster.hosts().node("west-0")->record().committed();
  for (const char* node : {"west-0", "west-1"}) {
    const auto channel = cluster.console("west").env().network.connect(
        node, status::kService, {}, {[](const auto&) {}, [](const auto&) {}});
    channel->send(wire::pack(order));
    cluster.world().run_for(200ms);
  }
  cluster.network().heal_all();
  cluster.world().run_for(5s);
  SCOPED_TRACE("the promise");
  EXPECT_EQ(cluster.hosts().node("east-0")->record().epoch().number(), 1);
}

}  // namespace
}  // namespace tidemark::simulator
