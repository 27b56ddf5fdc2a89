// Open bugs where a reload meets something else. test_open_reloads.py says why each fails.
#include "mirror/shard_key.h"
#include "simulator/tests/scenario.h"
#include "wire/images.h"
#include "wire/pack.h"

namespace tidemark::simulator {
namespace {

Status reload(Cluster& cluster, config::Config file) {
  cluster.edit(std::move(file));
  admin::Desk desk = cluster.desk();
  return cluster.hosts().reload(desk);
}

TEST(KnownBug, AHandoverOutlastsTheEndOfLocalCopiesAndARestartOfTheStandby) {
  Cluster cluster(1, {.shards = 1, .source_copies = 2});
  fake::Etcd& etcd = cluster.world().etcd("east");
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(5s);
  cluster.machine("east-0").kill();
  ASSERT_TRUE(cluster.world().run_until([&] {
    return wire::unpack<mirror::ShardKey>(etcd.get(mirror::key_of("s0")).value)->state() ==
           mirror::ShardKey::HANDING_OVER;
  }));
  cluster.machine("east-1").pause();
  config::Config file = cluster.config();
  file.source_copies = 1;
  std::ignore = reload(cluster, file);  // It misses east-0 and east-1.
  ASSERT_FALSE(cluster.hosts().is_behind_the_file("west-0"));
  for (const char* node : {"west-0", "west-1"}) cluster.hosts().start(node);
  cluster.machine("east-1").resume();
  cluster.hosts().start("east-0");
  SCOPED_TRACE("the promise");
  EXPECT_OK(cluster.read_back("east"));
}

TEST(KnownBug, AShardGoesAloneWhileOnlyTheStandbyHasEndedLocalCopies) {
  Cluster cluster(1, {.shards = 1, .source_copies = 2});
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(5s);
  config::Config file = cluster.config();
  file.source_copies = 1;
  for (const char* node : {"west-0", "west-1"}) ASSERT_OK(cluster.hosts().hand(node, file));
  fake::Etcd& etcd = cluster.world().etcd("east");
  etcd.faults().unreachable_from = {"east-0"};
  for (const char* node : {"east-1", "east-2"}) cluster.machine(node).kill();
  cluster.run_for(5s);  // Its lease runs out.
  etcd.faults().unreachable_from.clear();
  cluster.run_for(10s);
  SCOPED_TRACE("the promise");
  EXPECT_FALSE(first_shard_of(cluster, "east-0").holds_writes())
      << first_shard_of(cluster, "east-0").problem();
}

TEST(KnownBug, APartedDatabaseStillGoesBackAfterItGainsAVolumeOnAnotherHost) {
  config::Config file = config_of({.east_nodes = 4, .shards = 4, .mirrors = config::Mirrors::kOff});
  file.shards.at("s1").volumes[1].database = file.shards.at("s2").volumes[1].database = "a";
  Cluster cluster(1, file);
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(2s);
  for (const char* node : {"east-3", "east-1"}) {
    cluster.machine(node).power_cut();
    cluster.run_for(7s);
  }
  ASSERT_THAT(cluster.fresh_status("west").newest.value().shards_left_behind,
              testing::ElementsAre("s1", "s3"));
  file.shards.at("s3").volumes.push_back({"s3.extra", 16 * kKiB, "a"});
  std::ignore = reload(cluster, file);  // It misses the two.
  ASSERT_FALSE(cluster.hosts().is_behind_the_file("west-0"));
  cluster.run_for(2s);
  cut_power(cluster, "east");
  cluster.run_for(1s);
  cluster.oracle().expect_handover(true);
  cluster.console("west").begin_promotion(false, {}, admin::Image::kNewest);
  ASSERT_OK(cluster.await_command("west"));
  SCOPED_TRACE("the promise");
  EXPECT_TRUE(std::ranges::any_of(cluster.oracle().epoch().partings(), [](const auto& parting) {
    return wire::lists(parting, volume_id("s2.data"));
  }));
}

}  // namespace
}  // namespace tidemark::simulator
