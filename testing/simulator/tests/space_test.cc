// A source's backlog on a disk that is nearly full, and through restarts. The link is down first.
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

constexpr std::uint64_t kBlock = 64 * kKiB;

class Outage : public testing::Test {
 protected:
  void begin(Shape shape) {
    shape.data_bytes = 16 * kMiB;
    shape.save_bytes = kGiB;
    cluster.emplace(1, shape);
    ASSERT_OK(cluster->start(kLight));
    ASSERT_OK(cluster->catch_up());
    for (int shard = 0; shard < shape.shards; ++shard)
      ASSERT_OK(write(0, 4 * kMiB, fmt::format("s{}", shard)));
    ASSERT_OK(cluster->catch_up());
    cluster->run_for(3s);
    cluster->network().partition("east", "west");
  }

  // Anchors pass meanwhile, so that there are cycles to save old content for.
  Status write(std::uint64_t offset, std::uint64_t bytes, const std::string& shard = "s0") {
    for (std::uint64_t at = offset; at < offset + bytes; at += kBlock) {
      cluster->traffic().client("east", shard).write({1, at, kBlock}, false);
      cluster->run_for(40ms);
      TRY(cluster->await("an answer", [&] { return cluster->traffic().is_idle(); }, 900ms));
    }
    return {};
  }

  fake::Disk& disk() { return cluster->machine("east-0").disk(); }
  void leave_free(std::uint64_t bytes) { disk().faults().capacity = disk().bytes_used() + bytes; }

  std::optional<Cluster> cluster;
};

class OutageWithSpool : public Outage, public testing::WithParamInterface<std::uint64_t> {
 protected:
  static Shape pair(int shards = 1) {
    return {.east_nodes = 1, .west_nodes = 1, .shards = shards, .spool_bytes = GetParam()};
  }
};
INSTANTIATE_TEST_SUITE_P(Space, OutageWithSpool, testing::Values(0, UINT64_MAX));

// give-space-back
TEST_P(OutageWithSpool, NoWriteWaitsForSpaceThatTheBacklogHolds) {
  begin(pair());
  leave_free(10 * kMiB);
  for (int pass = 0; pass < 3; ++pass) ASSERT_OK(write(0, 4 * kMiB));
  ASSERT_LT(disk().free_bytes("/").value(), 7 * kMiB);
  ASSERT_OK(write(4 * kMiB, 9 * kMiB));
  cluster->network().heal_all();
  EXPECT_OK(cluster->catch_up());
}

// give-space-back
TEST_P(OutageWithSpool, NorForSpaceThatAnotherShardsHolds) {
  begin(pair(2));
  leave_free(10 * kMiB);
  for (int pass = 0; pass < 3; ++pass) ASSERT_OK(write(0, 4 * kMiB));
  ASSERT_LT(disk().free_bytes("/").value(), 7 * kMiB);
  ASSERT_OK(write(4 * kMiB, 9 * kMiB, "s1"));
  cluster->network().heal_all();
  EXPECT_OK(cluster->catch_up());
}

// no-write-waits-for-the-list-of-changes
TEST_P(OutageWithSpool, OverwritesGoOnAndShipFromAFullDisk) {
  for (const bool restarts : {false, true}) {
    begin(pair());
    leave_free(0);
    cluster->traffic().client("east", "s0").stop_widening();
    for (std::uint64_t at = 0; at < 4 * kMiB; at += kKiB) {
      cluster->traffic().client("east", "s0").write({1, at, 8}, false);
    }
    ASSERT_OK(write(0, 3 * kMiB));
    cluster->run_for(3s);
    if (restarts) {
      cluster->machine("east-0").kill();
      disk().faults() = {};
      cluster->hosts().start("east-0");
    }
    cluster->network().heal_all();
    EXPECT_OK(cluster->catch_up());
  }
}

// With a few left, a step makes some of its files and not the rest. Large trims are staged.
TEST_P(OutageWithSpool, WritesGoOnAndShipWithNoInodeLeft) {
  for (int inodes = 0; inodes < 5; ++inodes) {
    SCOPED_TRACE(inodes);
    begin(pair());
    disk().faults().free_inodes = inodes;
    for (const bool restarts : {true, false}) {
      cluster->traffic().client("east", "s0").zero({1, 0, 16 * kMiB}, false);
      for (int pass = 0; pass < 2; ++pass) ASSERT_OK(write(0, 3 * kMiB));
      if (!restarts) continue;
      cluster->machine("east-0").kill();
      disk().faults().free_inodes = 0;
      cluster->hosts().start("east-0");
      ASSERT_OK(cluster->confirm("east"));
      ASSERT_OK(cluster->read_back("east"));
    }
    cluster->network().heal_all();
    EXPECT_OK(cluster->catch_up());
  }
}

// overtake-a-step-that-waits-for-space
TEST_P(OutageWithSpool, ABacklogShipsWhileTheVolumesThemselvesWaitForSpace) {
  begin(pair());
  ASSERT_OK(write(0, 2 * kMiB));
  leave_free(0);
  cluster->traffic().stop();
  Client& client = cluster->traffic().client("east", "s0");
  for (std::uint64_t at = 4 * kMiB; at < 12 * kMiB; at += kBlock)
    client.write({1, at, kBlock}, false);
  cluster->run_for(3s);
  ASSERT_FALSE(client.is_idle());
  ASSERT_GT(first_shard_of(*cluster, "east-0").space_wanted_bytes(), 0);
  cluster->network().heal_all();
  ASSERT_OK(cluster->await(
      "a recent cut", [&] { return cluster->console("west").status().lag.value_or(1s) < 1s; }));
  EXPECT_GT(first_shard_of(*cluster, "east-0").space_wanted_bytes(), 0);
  disk().faults() = {};
  EXPECT_OK(cluster->catch_up());
}

TEST_P(OutageWithSpool, AFullStandbyAsksOnceForAllThatItNeeds) {
  begin(pair());
  ASSERT_OK(write(0, 16 * kMiB));
  cluster->hosts().start("east-0");  // Without a spool, the outage is now one cycle.
  fake::Disk& standby = cluster->machine("west-0").disk();
  standby.faults().capacity = standby.bytes_used();
  cluster->network().heal_all();
  cluster->run_for(10s);
  const std::uint64_t wanted = first_shard_of(*cluster, "west-0").space_wanted_bytes();
  EXPECT_LT(wanted, 40 * kMiB);  // What is in flight of a cycle by reference counts twice.
  standby.faults().capacity += wanted;
  EXPECT_OK(cluster->catch_up());
}

// no-write-waits-for-a-trim
TEST_F(Outage, ALargeTrimOfUnsentDataDoesNotCopyIt) {
  begin({.east_nodes = 1, .west_nodes = 1, .shards = 1, .spool_bytes = 0});
  ASSERT_OK(write(0, 16 * kMiB));
  ASSERT_OK(write(0, kMiB));
  const std::uint64_t read_before = disk().counters().bytes_read;
  cluster->traffic().client("east", "s0").zero({1, 0, 16 * kMiB}, false);
  cluster->run_for(5s);
  EXPECT_LT(disk().counters().bytes_read - read_before, 11 * kMiB);
  cluster->network().heal_all();
  EXPECT_OK(cluster->catch_up());
}

// cuts-outlast-a-restart
TEST_F(Outage, TheImageAdvancesThroughTheBacklogAfterEveryNodeHasRestarted) {
  begin({.east_nodes = 2, .west_nodes = 1, .shards = 2});
  ASSERT_OK(write(0, 12 * kMiB));
  cluster->hosts().start("east-0");
  ASSERT_OK(cluster->read_back("east"));
  cluster->machine("east-1").power_cut();
  cluster->hosts().start("east-1");
  ASSERT_GT(cluster->fresh_status("west").lag, 7s);
  cluster->network().between_sites().bytes_per_second = kMiB;
  cluster->network().heal_all();
  std::set<std::uint64_t> committed;
  ASSERT_OK(cluster->await("the backlog's end", [&] {
    if (cluster->console("west").status().lag.value_or(1s) < 1s) return true;
    committed.insert(cluster->oracle().committed_cut() / 32);
    return false;
  }));
  EXPECT_GE(committed.size(), 8);  // Each anchor of the 8 s but the last two.
  EXPECT_OK(cluster->catch_up());
}

// compare-what-waits-for-space-too
TEST(FullSource, AComparisonFindsTheWritesThatItsVolumesHaveNoRoomFor) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start({.chain_gap = 1h, .longest_chain = 1, .bulk_bytes_per_second = 0}));
  ASSERT_OK(cluster.catch_up());
  fake::Disk& disk = cluster.machine("east-0").disk();
  disk.faults().capacity = disk.bytes_used();
  cluster.traffic().client("east", "s0").write({1, 0, kBlock}, false);
  ASSERT_OK(cluster.await("the applier to want space", [&] {
    return first_shard_of(cluster, "east-0").space_wanted_bytes() != 0;
  }));
  cluster.hosts().wipe("west-0");
  cluster.hosts().start("west-0");
  ASSERT_OK(cluster.await("commits", [&, before = cluster.oracle().cuts_checked()] {
    return cluster.oracle().cuts_checked() > before + 10;
  }));
  disk.faults() = {};
  EXPECT_OK(cluster.catch_up());
}

}  // namespace
}  // namespace tidemark::simulator
