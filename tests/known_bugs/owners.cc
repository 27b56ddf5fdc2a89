// Open bugs of handovers, mirrors and who takes part in cuts. test_open_owners.py says why each
// fails.
#include "admin/detachment.h"
#include "mirror/shard_key.h"
#include "simulator/tests/scenario.h"
#include "wire/pack.h"

namespace tidemark::simulator {
namespace {

bool serves(Cluster& cluster, const std::string& node) {
  const auto* running = cluster.hosts().node(node);
  return running != nullptr &&
         std::ranges::count(running->status({}).shards(), admin::proto::ShardStatus::SERVING,
                            &admin::proto::ShardStatus::phase) > 0;
}

TEST(KnownBug, AConfirmedHeirDoesNotServeWithoutTheOldOwnersLaterWrites) {
  Cluster cluster(1, {.shards = 1, .source_copies = 2});
  fake::Etcd& etcd = cluster.world().etcd("east");
  ASSERT_OK(cluster.start(kLight));
  cluster.oracle().expect_handover(true);
  cluster.run_for(5s);
  cluster.machine("east-0").kill();
  const auto backup = etcd.snapshot();
  ASSERT_TRUE(cluster.world().run_until([&] {
    return wire::unpack<mirror::ShardKey>(etcd.get(mirror::key_of("s0")).value)->state() ==
           mirror::ShardKey::HANDING_OVER;
  }));
  cluster.network().partition("east-1", "west");
  cluster.run_for(3s);
  cut_power(cluster, "east");
  etcd.roll_back(backup);
  cluster.hosts().start("east-0");
  ASSERT_TRUE(cluster.world().run_until([&] { return serves(cluster, "east-0"); }));
  cluster.run_for(3s);
  cluster.machine("east-0").power_cut();
  etcd.roll_back(backup);
  cluster.hosts().start("east-1");
  cluster.run_for(3s);
  ASSERT_OK(cluster.confirm("east"));
  SCOPED_TRACE("the promise");
  EXPECT_FALSE(cluster.world().run_until([&] { return serves(cluster, "east-1"); }, 20s));
}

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

TEST(KnownBug, TheDetachOfAShardThatServesOutlastsAnEmptyEtcd) {
  Cluster cluster(1, {.east_nodes = 4, .shards = 4, .mirrors = config::Mirrors::kOff});
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(2s);
  for (const auto& [node, unused] : cluster.config().nodes) {
    if (node != "east-1") cluster.network().partition("east-1", node);
  }
  cluster.machine("west-0").kill();
  ASSERT_OK(cluster.await(
      "two images", [&] { return cluster.fresh_status("west").newest.has_value(); }, 60s));
  admin::Desk desk = cluster.desk();
  ASSERT_OK(admin::detach(desk, {"s1"}, true));
  cluster.machine("west-1").kill();
  cluster.run_for(1s);
  cluster.world().etcd("west").roll_back({});
  cluster.hosts().start("west-0");
  cluster.run_for(30s);
  SCOPED_TRACE("the promise");
  EXPECT_THAT(desk.look("west").coverage.outside_shards, testing::ElementsAre("s1"));
}

}  // namespace
}  // namespace tidemark::simulator
