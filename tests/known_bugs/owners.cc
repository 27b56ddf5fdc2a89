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

}  // namespace
}  // namespace tidemark::simulator
