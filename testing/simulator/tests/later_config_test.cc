// A reload gives a database a volume on another shard, and some cuts come from before that.
#include "node/host.h"
#include "simulator/tests/scenario.h"
#include "wire/images.h"

namespace tidemark::simulator {
namespace {

// ship-under-no-earlier-config
TEST(LaterConfig, AStandInShipsNothingBeforeTheStandbyKnowsOfANewShard) {
  Cluster cluster(1, {.east_nodes = 4, .shards = 1});
  Hosts& hosts = cluster.hosts();
  const auto leader = [&] { return hosts.node("east-1")->status({}).leader(); };
  const auto serial = [&](const std::string& node) {
    return hosts.host(node)->keeper().edition().version().serial();
  };
  ASSERT_OK(cluster.start(kLight));
  while (leader() == "east-0" || leader() == "east-1") {
    const std::string node = leader();
    cluster.machine(node).kill();
    cluster.run_for(10s);
    hosts.start(node);
    cluster.run_for(10s);
  }
  ASSERT_TRUE(first_shard_of(cluster, "east-0").is_mirrored());
  const std::string stale = leader();
  cluster.network().partition("east", "west");
  config::Config file = cluster.config();
  config::Shard& added = file.shards["new"] = file.shards.at("s0");
  added.name = "new";
  added.home["east"] = "east-1";
  added.volumes.resize(1);
  added.volumes[0].name = "s0.log2";
  cluster.edit(file);
  // The other nodes do not take the config meanwhile.
  ASSERT_OK(hosts.hand("east-1"));
  ASSERT_OK(hosts.hand("east-0"));
  ASSERT_TRUE(cluster.world().run_until([&] { return hosts.host("east-1")->open("s0.log2"); }));
  Client& client = cluster.traffic().client("east", "s0");
  const std::uint64_t before = first_shard_of(cluster, "east-0").journaled_bytes();
  client.write({.length = 512}, true);
  cluster.run_for(200ms);
  cluster.machine("east-0").power_cut();
  cluster.network().heal_all();
  for (const std::string& node : file.nodes_of("east")) {
    if (node != stale) cluster.network().partition(node, "west");
  }
  const auto has_the_write = [&] {
    return std::ranges::any_of(hosts.node(stale)->status({}).shards(), [&](const auto& shard) {
      return shard.name() == "s0" && shard.committed_lsn() > before;
    });
  };
  cluster.world().run_until(has_the_write, 10s);
  EXPECT_FALSE(has_the_write() && std::max(serial("west-0"), serial("west-1")) < serial("east-1"));

  for (const std::string& node : {std::string("west-0"), std::string("west-1"), stale}) {
    ASSERT_OK(hosts.hand(node));
  }
  cluster.network().heal_all();
  EXPECT_TRUE(cluster.world().run_until(has_the_write, 20s));
}

// As a local copy, it refuses the stand-in's hello.
TEST(LaterConfig, AnHeirServesNothingBeforeItKnowsOfANewShard) {
  config::Config file = config_of({.shards = 1, .source_copies = 2});
  file.failover.move_after = 2s;
  Cluster cluster(1, file);
  Hosts& hosts = cluster.hosts();
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(5s);
  fake::Etcd& etcd = cluster.world().etcd("east");
  etcd.faults().unreachable_from = {"east-0", "east-1"};
  ASSERT_TRUE(cluster.world().run_until(
      [&] { return hosts.node("east-2")->status({}).leader() == "east-2"; }));
  etcd.faults() = {};
  cluster.run_for(5s);
  config::Shard& added = file.shards["new"] = file.shards.at("s0");
  added.name = "new";
  added.home["east"] = "east-2";
  added.volumes.resize(1);
  added.volumes[0].name = "s0.log2";
  cluster.edit(file);
  for (const char* node : {"west-0", "west-1", "east-0", "east-2"}) ASSERT_OK(hosts.hand(node));
  ASSERT_TRUE(cluster.world().run_until([&] { return hosts.host("east-2")->open("s0.log2"); }));
  cluster.run_for(2s);
  cluster.machine("east-0").power_cut();
  const auto serves = [&] { return hosts.host("east-1")->open("s0.data").has_value(); };
  EXPECT_FALSE(cluster.world().run_until(serves, 10s));
  EXPECT_THAT(hosts.node("east-2")->status({}).DebugString(),
              testing::HasSubstr("config lacks a part of database s0"));
}

// Database "a" spans s1 and s2, and has parted. The host of s3 was left behind before that.
class PartedDatabase : public testing::Test {
 protected:
  static config::Config first_file() {
    config::Config file =
        config_of({.east_nodes = 4, .shards = 4, .mirrors = config::Mirrors::kOff});
    file.shards.at("s1").volumes[1].database = file.shards.at("s2").volumes[1].database = "a";
    return file;
  }

  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    cluster.run_for(2s);
    for (const char* node : {"east-3", "east-1"}) {
      cluster.machine(node).power_cut();
      cluster.run_for(7s);
    }
    ASSERT_THAT(cluster.fresh_status("west").newest.value().shards_left_behind,
                testing::ElementsAre("s1", "s3"));
  }

  void reload() {
    cluster.edit(file);
    admin::Desk desk = cluster.desk();
    std::ignore = cluster.hosts().reload(desk);  // It misses the two.
    ASSERT_FALSE(cluster.hosts().is_behind_the_file("west-0"));
    cluster.run_for(2s);
  }

  void expect_it_to_go_back_with(const std::string& added) {
    cut_power(cluster, "east");
    cluster.run_for(1s);
    cluster.oracle().expect_handover(true);
    cluster.console("west").begin_promotion(false, {}, admin::Image::kNewest);
    ASSERT_OK(cluster.await_command("west"));
    EXPECT_TRUE(std::ranges::any_of(cluster.oracle().epoch().partings(), [&](const auto& parting) {
      return wire::lists(parting, volume_id("s2.data")) &&
             wire::is_later(parting, volume_id(added));
    }));
  }

  config::Config file = first_file();
  Cluster cluster{1, file};
};

// a-later-volume-was-blank
TEST_F(PartedDatabase, StillGoesBackAfterItGainsAVolumeOnAHostThatIsAway) {
  file.shards.at("s3").volumes.push_back({"s3.extra", 16 * kKiB, "a"});
  reload();
  expect_it_to_go_back_with("s3.extra");
}

TEST_F(PartedDatabase, StillGoesBackAfterItGainsAVolumeOnAHostThatHadNoPartInIt) {
  file.shards.at("s0").volumes.push_back({"s0.extra", 16 * kKiB, "a"});
  reload();
  expect_it_to_go_back_with("s0.extra");
}

TEST_F(PartedDatabase, StillGoesBackAfterThatHostHasReturnedAndWrittenIt) {
  file.shards.at("s3").volumes.push_back({"s3.extra", 16 * kKiB, "a"});
  reload();
  cluster.hosts().start("east-3");
  cluster.run_for(20s);
  ASSERT_THAT(cluster.fresh_status("west").newest.value().shards_left_behind,
              testing::ElementsAre("s1"));
  expect_it_to_go_back_with("s3.extra");
}

}  // namespace
}  // namespace tidemark::simulator
