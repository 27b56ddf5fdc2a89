// Open bugs that lose data, or a part of the past. test_open_losses.py says why each fails.
#include "admin/promotion.h"
#include "env/whole_file.h"
#include "inspect/site_drill.h"
#include "node/host.h"
#include "simulator/tests/scenario.h"
#include "store/tests/rig.h"

namespace tidemark::simulator {
namespace {

TEST(KnownBug, ADamagedPageOfChecksumsAndOneBadBlockLoseNoOtherBlock) {
  store::Rig rig;
  const Bytes mail = store::pattern(1, 2 * store::kBlockBytes);
  rig.restart();
  rig.write(store::kData, 0, mail);
  rig.write(store::kData, 5 * kMiB, mail);
  rig.drain();
  rig.machine.kill();
  rig.write_file("/shard/checksums/2", 6 * store::kBlockBytes + 4000, "two bits or more");
  rig.disk.flip_bit("/shard/volumes/data", 0);
  rig.restart();
  SCOPED_TRACE("the promise");
  EXPECT_TRUE(rig.read({store::kData, store::kBlockBytes, store::kBlockBytes}) ==
              mail.substr(store::kBlockBytes));
}

TEST(KnownBug, AStandInShipsNothingBeforeTheStandbyKnowsOfANewShard) {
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
  SCOPED_TRACE("the promise");
  EXPECT_FALSE(has_the_write() && std::max(serial("west-0"), serial("west-1")) < serial("east-1"));
}

config::Config with_history() {
  config::Config config = config_of({.east_nodes = 1, .shards = 1});
  config.history.window = 5min;
  config.history.interval = 500ms;
  return config;
}

std::vector<history::proto::Point> points_of(Cluster& cluster) {
  inspect::SiteDrill drill(cluster.console("west").env(), cluster.config(), "west");
  return cluster.desk()
      .await<inspect::DrillStatus>([&](const auto& done) { drill.inspect(done); })
      .points;
}

Status pledge(Cluster& cluster, const history::proto::Point& point) {
  inspect::SiteDrill drill(cluster.console("west").env(), cluster.config(), "west");
  TRY(cluster.desk().await<Result<inspect::Reservation>>(
      [&](const auto& done) { drill.reserve(point.unix_ms() * 1ms, true, done); }));
  return {};
}

TEST(KnownBug, AKilledPromotionDoesNotStopTheHistory) {
  Cluster cluster(1, with_history());
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(3s);
  ASSERT_OK(pledge(cluster, points_of(cluster).at(1)));
  cluster.run_for(1s);
  const std::size_t before = points_of(cluster).size();
  cluster.run_for(30s);
  SCOPED_TRACE("the promise");
  EXPECT_GT(points_of(cluster).size(), before);
}

// The file of west-0 has junk at `point`, which a settlement then mends.
void pass_a_point_in_a_dispute(Cluster& cluster, history::proto::Point& point) {
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.run_for(5s);
  cluster.machine("west-0").kill();
  fake::Disk& disk = cluster.machine("west-0").disk();
  Bytes junk = env::read_file(disk, "/data/shards/s0/volumes/s0.data", kMiB).value();
  junk.replace(0, 4, "junk");
  ASSERT_OK(env::replace_file(disk, "/data/shards/s0/volumes/s0.data", junk));
  ASSERT_OK(env::replace_file(disk, "/data/shards/s0/trust-volume-s0.data", ""));
  cluster.hosts().start("west-0");
  cluster.world().run_for(15s);  // The oracle objects to the file, and would end the run.
  point = points_of(cluster).back();
  ASSERT_OK(cluster.machine("east-0").disk().remove("/data/shards/s0/disputed"));
  cluster.world().run_for(20s);
  ASSERT_THAT(cluster.fresh_status("west").problems, testing::IsEmpty());
}

Result<wire::Epoch> promote_at(Cluster& cluster, const history::proto::Point& point) {
  TRY(pledge(cluster, point));
  std::optional<admin::Promotion> promotion;
  return cluster.desk().await<Result<wire::Epoch>>([&](const auto& done) {
    promotion.emplace(cluster.console("west").env(), cluster.config(),
                      admin::PromotionOptions{.site = "west", .back_to = point.cut()},
                      admin::Promotion::Events{[](const auto&) { return true; }, done});
  });
}

bool has_junk(Cluster& cluster, const std::string& node) {
  fake::Disk& disk = cluster.machine(node).disk();
  return env::read_file(disk, "/data/shards/s0/volumes/s0.data", kMiB).value().starts_with("junk");
}

TEST(KnownBug, NoSecondCopyGoesBackToWhatATrustedFileHeld) {
  Cluster cluster(1, with_history());
  history::proto::Point point;
  ASSERT_NO_FATAL_FAILURE(pass_a_point_in_a_dispute(cluster, point));
  const auto epoch = promote_at(cluster, point);
  ASSERT_OK(epoch);
  ASSERT_EQ(epoch->owners().at("s0"), "west-1");
  cluster.world().run_for(30s);
  SCOPED_TRACE("the promise");
  EXPECT_FALSE(has_junk(cluster, "west-0"));
}

TEST(KnownBug, APromotionToADisputedPointAwaitsTheSoundCopy) {
  Cluster cluster(1, with_history());
  history::proto::Point point;
  ASSERT_NO_FATAL_FAILURE(pass_a_point_in_a_dispute(cluster, point));
  cluster.machine("west-1").kill();
  cluster.world().run_for(10s);
  cluster.machine("east-0").kill();
  cluster.machine("west-1").timing().disk = 20ms;
  cluster.hosts().start("west-1");
  cluster.world().run_for(100ms);
  const auto epoch = promote_at(cluster, point);
  ASSERT_OK(epoch);
  cluster.world().run_for(30s);
  SCOPED_TRACE("the promise");
  EXPECT_FALSE(has_junk(cluster, epoch->owners().at("s0")));
}

}  // namespace
}  // namespace tidemark::simulator
