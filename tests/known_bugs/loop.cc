// What a node's loop still does with the disk. test_open_disks.py says why each fails.
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

TEST(KnownBug, ACopyTakesAnAdoptedFileOffTheLoop) {
  config::Config config = config_of(kOnePair);
  config.shards.at("s0").volumes.back().paths["west-0"] = "/adopted";
  Cluster cluster(1, config);
  fake::Disk& disk = cluster.machine("west-0").disk();
  ASSERT_OK(disk.open("/adopted", env::OpenMode::kCreate));
  cluster.hosts().start("west-0");
  cluster.hosts().start("east-0");
  cluster.world().run_for(2s);
  SCOPED_TRACE("the promise");
  EXPECT_THAT(cluster.machine("west-0").paths_used_on_loop(),
              testing::Not(testing::Contains(testing::HasSubstr("/overwrite-"))));
}

}  // namespace
}  // namespace tidemark::simulator
