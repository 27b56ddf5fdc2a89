#include "simulator/disaster.h"

#include "simulator/expect.h"

namespace tidemark::simulator {
namespace {

TEST(Disaster, ANodeThatHadStoredNoConfigIsRestartedWithItsEarlierFile) {
  Cluster cluster(1, {.east_nodes = 1, .west_nodes = 1, .shards = 1});
  Mayhem mayhem(cluster);
  cluster.hosts().start_the_dead();
  auto has_accepted = [&] { return !cluster.world().etcd("east").get(group::kKey).value.empty(); };
  ASSERT_TRUE(cluster.world().run_until(has_accepted, 5s));
  cluster.machine("west-0").kill();
  cluster.network().partition("east", "west");
  config::Config edited = cluster.config();
  edited.shards.at("s0").volumes.back().size /= 2;
  const config::Config earlier = cluster.config();
  cluster.edit(edited);
  cluster.hosts().start("west-0");
  cluster.edit(earlier);
  cluster.run_for(3s);
  ASSERT_EQ(cluster.hosts().host("west-0"), nullptr);
  EXPECT_OK(survive_a_disaster(mayhem));
  EXPECT_EQ(cluster.oracle().epoch().number(), 2);
}

}  // namespace
}  // namespace tidemark::simulator
