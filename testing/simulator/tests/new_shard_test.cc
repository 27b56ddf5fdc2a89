// A database gains a volume in a shard that commits leave out, while the link is down.
#include "admin/detachment.h"
#include "simulator/tests/scenario.h"
#include "wire/images.h"

namespace tidemark::simulator {
namespace {

using NewShard = testing::TestWithParam<int>;

void expect_the_config_before_a_commit(Cluster& cluster, const config::Config& file, int phase) {
  Hosts& hosts = cluster.hosts();
  // A cut from before the reload may still be on its way, and is whole without the new volume.
  const std::uint64_t before = hosts.node("east-0")->status({}).cuts().highest_number();
  cluster.edit(file);
  admin::Desk desk(cluster.console("east").env(), file, await_in(cluster.world()),
                   [](const std::string&) {});
  ASSERT_OK(hosts.reload(desk, {}));
  cluster.run_for(phase * 500ms);

  const auto committed = [&] { return hosts.node("west-0")->record().committed().number(); };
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

// Database s0 gains a volume in s1, whose host alone has that config.
class OldShard : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    cluster.run_for(3s);
    config::Config file = cluster.config();
    file.shards.at("s1").volumes.push_back({"s0.log2", 16 * kKiB, "s0"});
    cluster.edit(file);
    ASSERT_OK(hosts.hand("east-1"));
  }
  bool comes_to_open() {
    return cluster.world().run_until([&] { return hosts.host("east-1")->open("s0.log2"); }, 20s);
  }

  Cluster cluster{1, {.east_nodes = 2, .shards = 2, .mirrors = config::Mirrors::kOff}};
  Hosts& hosts = cluster.hosts();
};

// The standby refuses the layout of s1, and goes on without it.
TEST_F(OldShard, ServesNoNewVolumeWhileTheRestOfItsDatabasePassesForWhole) {
  EXPECT_FALSE(comes_to_open());
  EXPECT_TRUE(wire::is_left_behind(hosts.node("west-0")->record(), wire::shard_id("s1")));
  EXPECT_TRUE(hosts.host("east-1")->open("s1.data"));
  ASSERT_OK(hosts.hand("east-0"));
  EXPECT_TRUE(comes_to_open());
}

TEST_F(OldShard, AwaitsNoDeadHostOnceAllItsStandbyCopiesHaveTheConfig) {
  cluster.machine("east-0").power_cut();
  ASSERT_OK(hosts.hand("west-0"));
  EXPECT_FALSE(comes_to_open());
  ASSERT_OK(hosts.hand("west-1"));
  EXPECT_TRUE(comes_to_open());
}

// join-databases-only-with-the-standby
TEST(JoinedDatabases, AreRefusedUntilTheStandbyCanHearOfIt) {
  Cluster cluster(1, {.east_nodes = 2, .shards = 2, .mirrors = config::Mirrors::kOff});
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.run_for(3s);
  cluster.network().partition("east", "west");
  config::Config file = cluster.config();
  for (config::Volume& volume : file.shards.at("s1").volumes) volume.database = "s0";
  cluster.edit(file);
  admin::Desk desk(cluster.console("east").env(), file, await_in(cluster.world()),
                   [](const std::string&) {});
  const Status refused = cluster.hosts().reload(desk);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::StartsWith("nothing was changed: the file joins"));
  cluster.network().heal_all();
  EXPECT_OK(cluster.hosts().reload(desk));
}

}  // namespace
}  // namespace tidemark::simulator
