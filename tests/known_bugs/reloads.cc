// Open bugs where a reload meets something else. test_open_reloads.py says why each fails.
#include "mirror/shard_key.h"
#include "simulator/tests/scenario.h"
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
  ASSERT_OK(cluster.read_back("east"));
  SCOPED_TRACE("the promise");
  EXPECT_OK(cluster.catch_up());
}

}  // namespace
}  // namespace tidemark::simulator
