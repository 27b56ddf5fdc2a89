// A database gains a volume in a shard that commits leave out, while the link is down.
#include "admin/detachment.h"
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

using NewShard = testing::TestWithParam<int>;

void expect_the_config_before_a_commit(Cluster& cluster, const config::Config& file, int phase) {
  Hosts& hosts = cluster.hosts();
  cluster.edit(file);
  admin::Desk desk(cluster.console("east").env(), file, await_in(cluster.world()),
                   [](const std::string&) {});
  ASSERT_OK(hosts.reload(desk, {}));
  cluster.run_for(phase * 500ms);

  const auto committed = [&] { return hosts.node("west-0")->record().committed().number(); };
  const std::uint64_t before = committed();
  cluster.network().heal_all();
  ASSERT_TRUE(cluster.world().run_until([&] { return committed() > before; }));
  const auto serial = [&](const char* node) {
    return hosts.host(node)->keeper().edition().version().serial();
  };
  EXPECT_EQ(std::max(serial("west-0"), serial("west-1")), serial("east-0"));
}

TEST_P(NewShard, NoCommitComesBeforeTheConfigThatHasIt) {
  Cluster cluster(1 + GetParam(), kTwoShards);
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.run_for(3s);
  cluster.network().partition("east", "west");
  config::Config file = cluster.config();
  config::Shard& added = file.shards["new"] = file.shards.at("s0");
  added.name = "new";
  added.volumes.resize(1);
  added.volumes[0].name = "s0.log2";
  expect_the_config_before_a_commit(cluster, file, GetParam());
}

TEST_P(NewShard, NorBeforeOneThatGivesADetachedShardAVolume) {
  Cluster cluster(1 + GetParam(), kTwoShards);
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.run_for(3s);
  cluster.machine("east-1").kill();
  cluster.run_for(3s);
  cluster.network().partition("east-1", "west");
  admin::Desk desk = cluster.desk();
  ASSERT_OK(admin::detach(desk, {"s1"}, true));
  cluster.hosts().start("east-1");
  cluster.run_for(8s);
  cluster.network().partition("east", "west");
  config::Config file = cluster.config();
  file.shards.at("s1").volumes.push_back(file.shards.at("s0").volumes[0]);
  file.shards.at("s1").volumes.back().name = "s0.log2";
  expect_the_config_before_a_commit(cluster, file, GetParam());
}

INSTANTIATE_TEST_SUITE_P(AtEachPhaseOfPolling, NewShard, testing::Range(0, 4));

}  // namespace
}  // namespace tidemark::simulator
