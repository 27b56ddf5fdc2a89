// What a node still has from an earlier config, epoch or promotion does not pass for the present.
#include "admin/detachment.h"
#include "simulator/commands.h"
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

Status reload(Cluster& cluster, config::Config file) {
  cluster.edit(std::move(file));
  admin::Desk desk = cluster.desk();
  return cluster.hosts().reload(desk);
}

// an-unread-config-is-not-absent
TEST(OldState, AConfigThatCannotBeReadIsNotReplacedByAnOlderOne) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(2s);
  config::Config file = cluster.config();
  cluster.hosts().give_own_file("east-0", file);
  const auto before = cluster.world().etcd("east").snapshot();
  file.shards.at("s0").volumes.back().size += 64 * kKiB;
  ASSERT_OK(reload(cluster, file));
  ASSERT_OK(cluster.catch_up());
  cluster.machine("east-0").kill();
  cluster.machine("west-0").kill();
  cluster.world().etcd("east").roll_back(before);
  fake::DiskFaults& faults = cluster.machine("east-0").disk().faults();
  faults = {.read_error_chance = 1, .read_errors_in = "/data/config"};
  cluster.hosts().start("east-0");
  cluster.run_for(1min);
  EXPECT_EQ(cluster.hosts().node("east-0"), nullptr);
  faults = {};
  cluster.run_for(1s);
  EXPECT_EQ(cluster.hosts().host("east-0")->keeper().edition().version().serial(), 2);
  cluster.hosts().start("west-0");
  EXPECT_OK(cluster.catch_up());
}

TEST(OldState, NorIsOneThatIsDamaged) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(2s);
  config::Config file = cluster.config();
  cluster.hosts().give_own_file("east-0", file);
  const auto before = cluster.world().etcd("east").snapshot();
  file.shards.at("s0").volumes.back().size += 64 * kKiB;
  ASSERT_OK(reload(cluster, file));
  ASSERT_OK(cluster.catch_up());
  cluster.machine("east-0").kill();
  cluster.machine("west-0").kill();
  cluster.world().etcd("east").roll_back(before);
  cluster.machine("east-0").disk().flip_bit("/data/config", 40);
  cluster.hosts().start("east-0");
  cluster.run_for(10s);
  EXPECT_EQ(cluster.hosts().node("east-0"), nullptr);
  cluster.hosts().start("west-0");
  ASSERT_OK(cluster.catch_up());
  EXPECT_EQ(cluster.hosts().host("east-0")->keeper().edition().version().serial(), 2);
}

// restore-no-image-of-a-past-epoch
TEST(OldState, ARestorePassesOverACopyThatSleptThroughAnEpoch) {
  Cluster cluster(1, {.east_nodes = 2, .west_nodes = 1, .shards = 1});
  ASSERT_OK(cluster.start(kLight));
  cluster.oracle().expect_handover(true);
  cluster.run_for(2s);
  cluster.machine("east-0").kill();
  ASSERT_OK(cluster.promote("west"));
  cluster.run_for(2s);
  ASSERT_OK(cluster.rejoin("east"));
  ASSERT_OK(cluster.await("a cut", [&] { return cluster.fresh_status("east").is_promotable; }));
  ASSERT_OK(cluster.promote("east"));
  cluster.hosts().wipe("east-1");
  cluster.hosts().start_the_dead();
  cluster.run_for(3s);
  ASSERT_OK(cluster.rejoin("west"));

  Mayhem mayhem(cluster);
  mayhem.chores.calm_down();
  mayhem.chores.begin([&](Chore& chore) { restore_source(mayhem, chore); });
  EXPECT_OK(
      cluster.await("the restore", [&] { return mayhem.chores.check_all_done().has_value(); }));
  EXPECT_FALSE(mayhem.has_lost_source());
}

// redo-what-a-parting-undid
TEST(OldState, BothCopiesAgreeOnAVolumeThatPartedInItsFirstCopy) {
  Cluster cluster(1, {.east_nodes = 2, .shards = 2, .source_copies = 2, .move_after = {}});
  ASSERT_OK(cluster.start(kLight));
  cluster.oracle().expect_handover(true);
  cluster.run_for(2s);
  config::Config file = cluster.config();
  file.shards.at("s1").volumes.push_back({"s1.extra", 8 * kMiB, "s0"});
  for (const auto& [node, unused] : file.nodes) {
    cluster.prefill(node, parts_of(file).at("s1.extra"),
                    fresh_bytes(cluster.world().random(), 8 * kMiB));
  }
  cluster.network().between_sites().bytes_per_second = 2 * kMiB;
  ASSERT_OK(reload(cluster, file));
  cluster.run_for(1s);
  cluster.machine("east-0").kill();
  admin::Desk desk = cluster.desk();
  ASSERT_OK(admin::detach(desk, {"s0"}, true));
  cluster.run_for(15s);
  cut_power(cluster, "east");
  cluster.console("west").begin_promotion(false);
  std::ignore = cluster.await_command("west");
  auto content_on = [&](const std::string& node) {
    Bytes bytes(8 * kMiB, '\0');
    cluster.machine(node).disk().peek("/data/shards/s1/volumes/s1.extra")->read(0, bytes);
    return bytes;
  };
  ASSERT_EQ(cluster.source(), "west");
  cluster.run_for(5s);
  EXPECT_OK(cluster.await("equal copies", [&] {
    cluster.run_for(1s);
    return content_on("west-0") == content_on("west-1");
  }));
}

// an-overruling-promotion-renames
TEST(OldState, APromotionThatOverrulesAnotherGivesOtherNames) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cut_power(cluster, "east");
  cluster.run_for(1s);
  cluster.machine("west-1").kill();
  ASSERT_OK(cluster.promote("west"));
  const std::string overruled = first_shard_of(cluster, "west-0").lives().at("s0.log");
  cluster.machine("west-0").kill();
  cluster.world().etcd("west").faults().down = true;
  cluster.hosts().start("west-1");
  cluster.run_for(1s);
  cluster.console("west").begin_promotion(true, {"west-0"});
  ASSERT_OK(cluster.await_command("west"));
  EXPECT_NE(first_shard_of(cluster, "west-1").lives().at("s0.log"), overruled);
}

}  // namespace
}  // namespace tidemark::simulator
