// The group holds its config: what a host's file, a restart and a reload can and cannot change.
#include "admin/detachment.h"
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

class GroupConfig : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    ASSERT_OK(cluster.await("a config on every node", [&] {
      return std::ranges::all_of(first.nodes, [&](auto& node) { return serial(node.first) == 1; });
    }));
  }

  std::uint64_t serial(const std::string& node) {
    const node::Host* host = hosts.host(node);
    return host == nullptr ? 0 : host->keeper().edition().version().serial();
  }
  config::Config with_moved_volume() const {
    config::Config file = first;
    file.shards.at("s1").volumes.push_back(file.shards.at("s0").volumes.back());
    file.shards.at("s0").volumes.pop_back();
    return file;
  }
  void set_cap(std::uint64_t cap) {
    config::Config file = cluster.config();
    file.bandwidth_cap = cap;
    cluster.edit(std::move(file));
  }
  std::uint64_t cap_on(const std::string& node) {
    return hosts.host(node)
        ->keeper()
        .seat()
        .read(hosts.host(node)->keeper().edition().text())
        ->config.bandwidth_cap.value_or(0);
  }
  std::string reload_from(const std::string& site, admin::ReloadOptions options = {}) {
    std::string said;
    admin::Desk desk(cluster.console(site).env(), cluster.config(), await_in(cluster.world()),
                     [&](const std::string& line) { said += line + "\n"; });
    const Status outcome = hosts.reload(desk, std::move(options));
    return outcome ? said : outcome.error().message;
  }
  // As 0.1.0 leaves a group.
  void forget_the_config() {
    for (const auto& [name, node] : first.nodes) {
      cluster.machine(name).kill();
      ASSERT_OK(cluster.machine(name).disk().remove("/data/config"));
    }
    cluster.run_for(3s);
    cluster.world().etcd("east").put(group::kKey, "");
  }
  void promote_west_behind_a_partition() {
    cluster.network().partition("east", "west");
    cluster.oracle().expect_handover(true);
    ASSERT_OK(cluster.promote("west"));
  }

  Cluster cluster{1, kTwoShards};
  Hosts& hosts = cluster.hosts();
  const config::Config first = cluster.config();
};

// restart-on-the-stored-config
TEST_F(GroupConfig, ARestartOnAnotherFileChangesNothing) {
  for (const auto& [name, node] : first.nodes) {
    hosts.give_own_file(name, with_moved_volume());
    hosts.start(name);
    EXPECT_FALSE(hosts.is_behind_the_file(name));
    cluster.run_for(1s);
    EXPECT_FALSE(hosts.node("east-1")->open("s0.data"));
  }
  ASSERT_OK(cluster.catch_up());
  EXPECT_OK(cluster.promote("west"));
}

TEST_F(GroupConfig, AnEmptyDiskGetsTheGroupsConfigAndNotItsFiles) {
  hosts.give_own_file("west-1", with_moved_volume());
  hosts.wipe("west-1");
  hosts.start("west-1");
  ASSERT_OK(cluster.catch_up());
  EXPECT_FALSE(hosts.is_behind_the_file("west-1"));
}

TEST_F(GroupConfig, NodesThatWereAwayGetItFromTheOthers) {
  cut_power(cluster, "west");
  cluster.machine("east-1").kill();
  for (const auto& [name, node] : first.nodes) hosts.give_own_file(name, first);
  set_cap(50'000'000);
  EXPECT_THAT(reload_from("east"), HasSubstr("east-1, west-0, west-1 did not answer"));
  hosts.start_the_dead();
  cluster.run_for(6s);
  for (const auto& [name, node] : first.nodes) EXPECT_EQ(cap_on(name), 50'000'000) << name;
}

TEST_F(GroupConfig, AStandbyThatWasAwayStopsWaitingForARemovedShard) {
  cut_power(cluster, "west");
  config::Config file = first;
  file.shards.erase("s1");
  cluster.traffic().client("east", "s1").stay_away();
  cluster.run_for(1s);
  cluster.edit(file);
  EXPECT_THAT(reload_from("east", {.may_remove = true}), HasSubstr("Every running node"));
  hosts.start_the_dead();
  EXPECT_OK(cluster.catch_up());
}

TEST_F(GroupConfig, ADryRunSaysWhatWouldChangeAndChangesNothing) {
  EXPECT_EQ(reload_from("east", {.is_dry_run = true}), "The file changes nothing.\n");
  set_cap(50'000'000);
  EXPECT_EQ(reload_from("east", {.is_dry_run = true}),
            "Will set replication.bandwidth_cap to 50000000, from 0.\n");
  cluster.run_for(3s);
  EXPECT_EQ(serial("east-0"), 1);
}

TEST_F(GroupConfig, OnlyTheSourcesEtcdAcceptsOne) {
  set_cap(50'000'000);
  cluster.world().etcd("east").faults().down = true;
  EXPECT_THAT(reload_from("west"), HasSubstr("nothing was changed: only the etcd of site east"));
  cluster.world().etcd("east").faults().down = false;
  cluster.network().partition("east", "west");
  EXPECT_THAT(reload_from("west"), HasSubstr("no node of site east answers"));
  EXPECT_EQ(serial("west-0"), 1);
}

TEST_F(GroupConfig, AReloadOutlastsAStallOfEtcd) {
  fake::EtcdFaults& faults = cluster.world().etcd("east").faults();
  const fake::Delay usual = faults.latency;
  auto stall = [&] {
    faults.latency = {1200ms, 1200ms};
    cluster.world().after(3s, [&] { faults.latency = usual; });
  };
  set_cap(50'000'000);
  admin::Desk desk(cluster.console("east").env(), cluster.config(), await_in(cluster.world()),
                   [&](const std::string& line) {
                     if (line.starts_with("Will ")) stall();  // The swap comes next.
                   });
  stall();
  EXPECT_OK(hosts.reload(desk));
  EXPECT_EQ(serial("west-0"), 2);
}

// order-configs-by-epoch
TEST_F(GroupConfig, ThePromotedSitesReloadOutranksAnyNumberOfTheDeposedOnes) {
  promote_west_behind_a_partition();
  for (const std::uint64_t cap : {10'000'000, 20'000'000, 30'000'000}) {
    set_cap(cap);
    ASSERT_THAT(reload_from("east"), HasSubstr("Every running node"));
  }
  set_cap(40'000'000);
  ASSERT_THAT(reload_from("west"), HasSubstr("Every running node"));
  cluster.network().heal_all();
  cluster.run_for(10s);
  for (const auto& [name, node] : first.nodes) EXPECT_EQ(cap_on(name), 40'000'000) << name;
}

// take-no-config-from-a-deposed-site
TEST_F(GroupConfig, ThePromotedSiteTakesNoneThatTheDeposedOneAccepted) {
  promote_west_behind_a_partition();
  set_cap(10'000'000);
  ASSERT_THAT(reload_from("east"), HasSubstr("Every running node"));
  cluster.network().heal_all();
  cluster.run_for(10s);
  EXPECT_EQ(cap_on("west-0"), 0);
  const auto asks_for_a_reload = Contains(HasSubstr("run `tidemark reload`"));
  EXPECT_THAT(cluster.fresh_status("west").problems, asks_for_a_reload);
  ASSERT_THAT(reload_from("west"), HasSubstr("Every running node"));
  EXPECT_EQ(cap_on("west-0"), 10'000'000);
  EXPECT_THAT(cluster.fresh_status("west").problems, Not(asks_for_a_reload));
}

TEST_F(GroupConfig, AnEmptyDiskDoesNotGetTheConfigOfItsSitesLastTimeAsTheSource) {
  ASSERT_OK(cluster.switch_over("west"));
  set_cap(100 * kMiB);
  reload_from("west");
  ASSERT_EQ(serial("east-0"), 2);
  ASSERT_OK(cluster.catch_up());
  ASSERT_OK(cluster.switch_over("east"));
  for (const char* node : {"east-0", "east-1"}) hosts.wipe(node);
  hosts.start_the_dead();
  ASSERT_OK(cluster.await("a config", [&] { return serial("east-0") != 0; }));
  EXPECT_EQ(serial("east-0"), 2);
}

TEST_F(GroupConfig, AVolumeThatIsAddedAgainHasANewBirth) {
  auto births = [&] {
    std::map<std::string, std::uint64_t> stamps;
    for (const auto& birth : hosts.host("west-0")->keeper().edition().births()) {
      stamps[birth.volume()] = birth.stamp();
    }
    return stamps;
  };
  config::Config with = first;
  with.shards.at("s0").volumes.push_back({"new", 16 * kKiB, "new"});
  cluster.edit(with);
  cluster.traffic().client("east", "new").stay_away();
  reload_from("east");
  const auto added = births();
  set_cap(50'000'000);
  reload_from("east");
  EXPECT_EQ(births(), added);
  for (const config::Config& file : {first, with}) {
    cluster.edit(file);
    ASSERT_THAT(reload_from("east", {.may_remove = true}), HasSubstr("Every running node"));
  }
  EXPECT_GT(births().at("new"), added.at("new"));
}

// A reload of the first epoch reaches only west-0, which is away during the next.
class OvertakenReload : public GroupConfig {
 protected:
  void SetUp() override {
    GroupConfig::SetUp();
    promote_west_behind_a_partition();
    config::Config with = first;
    with.shards.at("s0").volumes.push_back({"new", 16 * kKiB, "new"});
    cluster.edit(with);
    Client& client = cluster.traffic().client("west", "new");
    // A promoted node refuses it, so it is on the disk as if from just before the promotion.
    const Bytes in_etcd = cluster.world().etcd("west").get(group::kKey).value;
    cluster.machine("west-0").kill();
    ASSERT_OK(hosts.hand("west-0"));
    hosts.start("west-0");
    ASSERT_OK(cluster.await("its client", [&] { return client.is_ready(); }));
    client.write({0, 0, 512}, true);
    cluster.run_for(1s);
    cluster.machine("west-0").kill();
    cluster.world().etcd("west").put(group::kKey, in_etcd);  // It had no time to tell etcd.
  }
};

TEST_F(OvertakenReload, RunAgainDoesNotMakeTheVolumeANewOne) {
  ASSERT_THAT(reload_from("west"), HasSubstr("west-0 did not answer"));
  hosts.start("west-0");
  ASSERT_OK(cluster.await("the config", [&] {
    return serial("west-0") == serial("west-1") &&
           hosts.host("west-0")->keeper().edition().version().epoch() == 2;
  }));
  cluster.run_for(8s);
  EXPECT_OK(cluster.read_back("west"));
}

// drop-no-volume-unasked
TEST_F(OvertakenReload, AnOlderFileDoesNotRemoveTheVolumeUnasked) {
  cluster.traffic().client("west", "new").stay_away();
  cluster.edit(first);
  ASSERT_THAT(reload_from("west"), HasSubstr("west-0 did not answer"));
  hosts.start("west-0");
  cluster.run_for(10s);
  EXPECT_OK(hosts.node("west-0")->open("new"));
  EXPECT_THAT(cluster.fresh_status("west").problems, Contains(HasSubstr("nobody has removed")));
  EXPECT_THAT(reload_from("west"), HasSubstr("add --yes"));
  EXPECT_THAT(reload_from("west", {.may_remove = true}), HasSubstr("Every running node"));
}

// adopt-only-what-the-disks-hold
TEST_F(GroupConfig, AGroupWithNoneStartsOnNoFileThatContradictsItsDisks) {
  forget_the_config();
  for (const auto& [name, node] : first.nodes) hosts.give_own_file(name, with_moved_volume());
  hosts.start_the_dead();
  cluster.run_for(5s);
  for (const auto& [name, node] : first.nodes) EXPECT_EQ(hosts.node(name), nullptr) << name;

  // The others make do with this host's file.
  hosts.give_own_file("west-0", first);
  hosts.start("west-0");
  ASSERT_OK(cluster.catch_up());
  EXPECT_OK(cluster.await("the adoption", [&] { return serial("east-1") == 1; }));
}

TEST_F(GroupConfig, AGroupWithNoneAdoptsOnlyAFileThatAllHave) {
  forget_the_config();
  config::Config other = first;
  other.bandwidth_cap = 50'000'000;
  hosts.give_own_file("west-1", other);
  hosts.start_the_dead();
  ASSERT_OK(cluster.catch_up());
  cluster.run_for(2s);
  EXPECT_EQ(serial("east-0"), 0);
  EXPECT_THAT(cluster.fresh_status("east").problems, Contains(HasSubstr("file of west-1 differs")));
  ASSERT_THAT(reload_from("east"), HasSubstr("Every running node"));
  EXPECT_EQ(cap_on("west-1"), 0);
}

TEST_F(GroupConfig, AReloadThatTheFirstConfigOvertakesGoesOn) {
  forget_the_config();
  config::Config other = first;
  other.bandwidth_cap = 40'000'000;
  for (const auto& [name, node] : first.nodes) {
    hosts.give_own_file(name, name == "west-1" ? other : first);
  }
  hosts.start_the_dead();
  ASSERT_OK(cluster.catch_up());
  set_cap(50'000'000);
  admin::Desk desk(cluster.console("east").env(), cluster.config(), await_in(cluster.world()),
                   [&](const std::string& line) {
                     if (!line.starts_with("Will ") || serial("east-0") != 0) return;
                     hosts.give_own_file("west-1", first);
                     hosts.start("west-1");
                     ASSERT_OK(cluster.await("a config", [&] { return serial("west-1") == 1; }));
                   });
  EXPECT_OK(hosts.reload(desk));
  EXPECT_EQ(cap_on("west-1"), 50'000'000);
}

TEST_F(GroupConfig, ASiteThatWasPromotedBeforeItGotTheFirstDoesNotReuseItsNumber) {
  cut_power(cluster, "east");
  for (const std::string& name : first.nodes_of("west")) {
    cluster.machine(name).kill();
    ASSERT_OK(cluster.machine(name).disk().remove("/data/config"));
  }
  for (const std::string& name : first.nodes_of("west")) hosts.start(name);
  ASSERT_OK(cluster.await("an image", [&] { return cluster.fresh_status("west").is_promotable; }));
  ASSERT_OK(cluster.promote("west"));
  set_cap(50'000'000);
  EXPECT_THAT(reload_from("west"), HasSubstr("Handing config 2 "));
}

TEST(FirstConfig, AReloadAdmitsAHostThatWasDetachedBeforeItFirstRan) {
  Cluster cluster(1, kTwoShards);
  for (const auto& [name, node] : cluster.config().nodes) {
    if (name != "east-0") cluster.hosts().start(name);
  }
  cluster.run_for(5s);
  auto desk = cluster.desk();
  ASSERT_OK(admin::detach(desk, {"s0"}, true));
  cluster.machine("west-1").kill();  // With every other node's word, it would need no reload.
  cluster.hosts().start("east-0");
  cluster.run_for(5s);
  ASSERT_EQ(cluster.hosts().node("east-0"), nullptr);
  ASSERT_OK(cluster.hosts().reload(desk, {}));
  cluster.hosts().start("west-1");
  EXPECT_OK(cluster.await("its shard in the cuts", [&] {
    return cluster.console("west").status().coverage.outside_shards.empty();
  }));
  EXPECT_OK(cluster.switch_over("west"));
}

TEST(FirstConfig, IsAdoptedWithNoShardChangingItsVolumes) {
  Cluster cluster(1, kTwoShards);
  cluster.hosts().start_the_dead();
  bool has_changed = false;
  ASSERT_TRUE(cluster.world().run_until([&] {
    const node::Host* host = cluster.hosts().host("east-0");
    has_changed |= host != nullptr && host->node().is_reloading();
    return host != nullptr && group::is_accepted(host->keeper().edition().version());
  }));
  EXPECT_FALSE(has_changed);
}

TEST_F(GroupConfig, AMissingFileIsNotMadeAgainUntilSomeoneSaysThatItWasNotMoved) {
  ASSERT_OK(cluster.catch_up());
  cluster.machine("west-0").kill();
  fake::Disk& disk = cluster.machine("west-0").disk();
  const std::string path = "/data/shards/s0/volumes/s0.data";
  ASSERT_OK(disk.rename(path, "/data/elsewhere"));
  hosts.note_damage("west-0");
  cluster.network().isolate("west-0");
  cluster.world().etcd("west").faults().unreachable_from.insert("west-0");
  hosts.start("west-0");
  cluster.run_for(10s);
  EXPECT_FALSE(disk.open(path, env::OpenMode::kExisting));
  cluster.network().heal_all();
  EXPECT_OK(cluster.await("its start", [&] { return hosts.node("west-0") != nullptr; }));
}

class MovedVolume : public GroupConfig {
 protected:
  void SetUp() override {
    GroupConfig::SetUp();
    ASSERT_OK(cluster.catch_up());
    take_away("east-0", kPath);
    moved.shards.at("s0").volumes.back().paths["east-0"] = "/data/elsewhere";
    ASSERT_EQ(moved.shards.at("s0").volumes.back().name, "s0.data");
  }
  void take_away(const std::string& node, const std::string& path) {
    cluster.machine(node).kill();
    ASSERT_OK(cluster.machine(node).disk().rename(path, "/data/elsewhere"));
    hosts.note_damage(node);
  }
  bool is_made_again() { return cluster.machine("east-0").disk().peek(kPath) != nullptr; }
  Status await_start(const std::string& node) {
    return cluster.await("its start", [&] { return hosts.node(node) != nullptr; });
  }

  static constexpr const char* kPath = "/data/shards/s0/volumes/s0.data";
  config::Config moved = first;
};

TEST_F(MovedVolume, IsNotMadeAgainOnTheWordOfThoseWhoMissedTheMove) {
  cluster.network().partition("east", "west");
  const auto before = cluster.world().etcd("east").snapshot();
  hosts.give_own_file("east-0", first);
  cluster.edit(moved);
  ASSERT_THAT(reload_from("east"), HasSubstr("Every running node has"));
  cluster.machine("east-1").kill();
  cluster.world().etcd("east").roll_back(before);
  for (const char* node : {"west-0", "west-1"}) {
    cluster.machine(node).kill();
    ASSERT_OK(
        group::store_edition(cluster.machine(node).disk(), "/data",
                             *group::load_edition(cluster.machine("east-0").disk(), "/data")));
    hosts.start(node);
  }
  cluster.network().heal_all();
  hosts.start("east-0");
  cluster.run_for(10s);
  EXPECT_FALSE(is_made_again());
  hosts.start("east-1");
  ASSERT_OK(await_start("east-0"));
  EXPECT_FALSE(is_made_again());
}

TEST_F(MovedVolume, IsNotMadeAgainWhileItsHostsFileLacksANodeThatMayKnow) {
  config::Config outdated = first;
  outdated.nodes.erase("east-1");
  outdated.shards.erase("s1");
  hosts.give_own_file("east-0", outdated);
  cluster.machine("east-1").kill();
  hosts.start("east-0");
  cluster.run_for(10s);
  EXPECT_FALSE(is_made_again());
  hosts.start("east-1");
  ASSERT_OK(await_start("east-0"));
  cluster.run_for(1s);
  EXPECT_TRUE(is_made_again());
}

TEST_F(MovedVolume, WaitsForTheReloadIfOnlyItsHostsFileHasTheMove) {
  cluster.edit(moved);
  hosts.start("east-0");
  cluster.run_for(10s);
  EXPECT_FALSE(is_made_again());
  ASSERT_THAT(reload_from("east"), HasSubstr("Every running node has"));
  ASSERT_OK(await_start("east-0"));
  EXPECT_FALSE(is_made_again());
}

TEST_F(MovedVolume, LostFilesOfTwoNodesAreMadeAgainWithoutTheLink) {
  take_away("east-1", "/data/shards/s1/volumes/s1.data");
  cluster.network().partition("east", "west");
  hosts.start_the_dead();
  ASSERT_OK(await_start("east-0"));
  ASSERT_OK(await_start("east-1"));
  EXPECT_TRUE(is_made_again());
}

TEST_F(GroupConfig, ADamagedCopyIsFetchedAgain) {
  cluster.machine("east-0").kill();
  ASSERT_TRUE(cluster.machine("east-0").disk().flip_random_bit("/config"));
  hosts.give_own_file("east-0", with_moved_volume());
  hosts.start("east-0");
  ASSERT_OK(cluster.catch_up());
  EXPECT_OK(group::load_edition(cluster.machine("east-0").disk(), "/data"));
}

}  // namespace
}  // namespace tidemark::simulator
