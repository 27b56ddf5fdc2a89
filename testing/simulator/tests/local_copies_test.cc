// With source_copies = 2. Shard s0 is on east-0, and its local copy on east-1.
#include "simulator/commands.h"
#include "simulator/held_copy.h"
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

constexpr Shape kOneShard{.shards = 1, .journal_bytes = 8 * kMiB, .source_copies = 2};

bool is_mirrored(Cluster& cluster) { return first_shard_of(cluster, "east-0").is_mirrored(); }

std::string problem_of(Cluster& cluster) {
  return cluster.fresh_status(cluster.source()).local_copies.at("s0").problem();
}

Status start_mirrored(Cluster& cluster) {
  TRY(cluster.start());
  TRY(cluster.await("mirrors and a local copy",
                    [&] { return is_mirrored(cluster) && problem_of(cluster).empty(); }));
  cluster.run_for(500ms);
  return {};
}

Status rest_and_check(Cluster& cluster) {
  cluster.traffic().stop();
  TRY(await_answers(cluster));
  return cluster.await_local_copies();
}

Status set_copies(Cluster& cluster, int copies) {
  config::Config file = cluster.config();
  file.source_copies = copies;
  cluster.edit(file);
  admin::Desk desk = cluster.desk();
  return cluster.hosts().reload(desk);
}

// The status alone says when to look, and the disk must then agree.
Status check_the_seal_is_held(Cluster& cluster) {
  TRY(cluster.await("a stand-in to call the copy current", [&] {
    return problem_of(cluster).empty() &&
           cluster.console("east").answers().silent.contains("east-0");
  }));
  cluster.machine("east-1").power_cut();
  return cluster.oracle().check_local_copies_are_current();
}

TEST(LocalCopy, TakesItsRecordsFromTheTailAndNotFromASecondStream) {
  Cluster cluster(1, kOneShard);
  std::map<std::string, std::uint64_t> bytes;
  cluster.network().tap([&](const fake::Network::Route& route, env::Message& message) {
    if (route.from != "east-0" || route.to != "east-1") return;
    bytes[route.service] += message.head.size() + message.body.size();
  });
  ASSERT_OK(start_mirrored(cluster));
  bytes.clear();
  cluster.run_for(10s);
  EXPECT_OK(rest_and_check(cluster));
  EXPECT_GT(bytes["mirror"], 2 * kMiB);
  EXPECT_LT(bytes["ship/s0"], bytes["mirror"] / 50);
}

// bring-the-local-copy-to-the-seal, tails-wait-for-the-local-copy
TEST(LocalCopy, ComesToHoldTheSealThoughItLaggedBehindTheStandby) {
  const std::map<std::string, std::function<void(Cluster&)>> ends{
      {"kill", [](Cluster& cluster) { cluster.machine("east-0").kill(); }},
      {"power cut", [](Cluster& cluster) { cluster.machine("east-0").power_cut(); }},
      {"pause", [](Cluster& cluster) { cluster.machine("east-0").pause(); }},
      {"stop", [](Cluster& cluster) { cluster.hosts().stop("east-0"); }}};
  for (const auto& [name, end] : ends) {
    for (int seed = 1; seed <= 4; ++seed) {
      SCOPED_TRACE(fmt::format("{}, seed {}", name, seed));
      Cluster cluster(seed, kOneShard);
      ASSERT_OK(start_mirrored(cluster));
      cluster.machine("east-1").timing().background_job = {150ms, 150ms};
      cluster.run_for(1s);
      end(cluster);
      cluster.run_for(100ms);
      cluster.machine("east-1").timing() = {};
      EXPECT_OK(check_the_seal_is_held(cluster));
    }
  }
}

TEST(LocalCopy, AppliesMoreThanItsJournalAndReachesTheSealWhileTheLinkIsDown) {
  Cluster cluster(1, {.shards = 1, .source_copies = 2});
  ASSERT_OK(start_mirrored(cluster));
  cluster.network().partition("east", "west");
  cluster.run_for(8s);
  ASSERT_GT(first_shard_of(cluster, "east-0").journaled_bytes(), 3 * kMiB);
  cluster.machine("east-0").kill();
  EXPECT_OK(check_the_seal_is_held(cluster));

  // The tails have kept what it applied.
  cluster.hosts().start("east-1");
  cluster.network().heal_all();
  ASSERT_OK(cluster.await("the stand-in to ship",
                          [&] { return cluster.fresh_status("west").lag.value_or(1h) < 500ms; }));
  ASSERT_OK(cluster.promote("west"));
  EXPECT_FALSE(cluster.oracle().began_with_loss(cluster.oracle().epoch()));
}

// a-local-copy-takes-only-answerable-writes
TEST(LocalCopy, HasNothingThatAPowerCutTakesFromItsOwner) {
  Cluster cluster(1, {.east_nodes = 2, .shards = 1, .source_copies = 2});
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(1s);
  cluster.machine("east-0").timing().disk = fake::kHung;
  cluster.run_for(500ms);
  cluster.machine("east-0").power_cut();
  cluster.machine("east-0").timing().disk = 0ns;
  cluster.hosts().start("east-0");
  cluster.run_for(2s);
  EXPECT_OK(cluster.catch_up());
  EXPECT_THAT(cluster.machine("east-1").disk().files(), Not(Contains(HasSubstr("salvage"))));
}

TEST(LocalCopy, IsNotCalledCurrentWhileItsDiskHangsAndHoldsUpNoWrite) {
  Cluster cluster(1, {.shards = 1, .source_copies = 2});
  ASSERT_OK(start_mirrored(cluster));
  cluster.machine("east-1").timing().disk = fake::kHung;
  cluster.run_for(10s);
  cluster.traffic().stop();
  cluster.run_for(100ms);
  EXPECT_TRUE(cluster.traffic().is_idle());
  EXPECT_THAT(cluster.fresh_status("east").exposures,
              Contains(HasSubstr("s0: has no current local copy")));
  cluster.machine("east-1").timing().disk = 0ns;
  EXPECT_OK(cluster.catch_up());
}

TEST(LocalCopy, CatchesUpFromAnOldOrAnEmptyDiskWithoutTheLink) {
  Cluster cluster(1, {.shards = 1, .source_copies = 2, .is_prefilled = true});
  ASSERT_OK(start_mirrored(cluster));
  cluster.network().partition("east", "west");
  const auto old = cluster.machine("east-1").disk().snapshot();
  for (const bool is_empty : {false, true}) {
    cluster.traffic().start();
    cluster.run_for(3s);
    is_empty ? cluster.hosts().wipe("east-1") : cluster.hosts().restore("east-1", old);
    cluster.run_for(1s);
    EXPECT_NE(problem_of(cluster), "");
    cluster.hosts().start("east-1");
    ASSERT_OK(cluster.await("it to catch up", [&] { return problem_of(cluster).empty(); }));
    ASSERT_OK(rest_and_check(cluster));
  }
}

TEST(LocalCopy, ComesAndGoesByReloadUnderLoad) {
  Cluster cluster(1, {.is_prefilled = true});
  ASSERT_OK(cluster.start());
  const fake::Disk& disk = cluster.machine("east-1").disk();
  EXPECT_FALSE(read_superblock(disk, folder_of("s0")));
  auto position = [&] {
    return read_received(disk, folder_of("s0"), cluster.hosts().parts().at("s0"))
        .value()
        .progress.exact()
        .lsn();
  };
  for (int round = 0; round < 2; ++round) {
    ASSERT_OK(set_copies(cluster, 2));
    cluster.run_for(1s);
    ASSERT_OK(cluster.catch_up());
    EXPECT_EQ(cluster.fresh_status("east").local_copies.size(), 3);
    cluster.traffic().start();
    ASSERT_OK(set_copies(cluster, 1));
    cluster.run_for(500ms);
    const std::uint64_t left_at = position();
    cluster.run_for(3s);
    EXPECT_EQ(position(), left_at);
    EXPECT_TRUE(cluster.fresh_status("east").local_copies.empty());
  }
}

TEST(LocalCopy, IsRefusedWhereItsJournalWouldNotFit) {
  Cluster cluster(1, {.journal_bytes = 8 * kMiB});
  ASSERT_OK(cluster.start(kLight));
  fake::Disk& disk = cluster.machine("east-1").disk();
  disk.faults().capacity = disk.bytes_used() + 4 * kMiB;
  const Status reloaded = set_copies(cluster, 2);
  ASSERT_FALSE(reloaded);
  EXPECT_THAT(reloaded.error().message, HasSubstr("journals of its local copies"));
}

TEST(LocalCopy, IsKeptInWhicheverSiteIsTheSource) {
  Cluster cluster(1, {.west_nodes = 3, .source_copies = 2, .is_split = true});
  ASSERT_OK(start_mirrored(cluster));
  cluster.network().partition("east", "west");
  cluster.run_for(1s);  // East's local copies pass the cut that is promoted.
  cut_power(cluster, "east");
  cluster.network().heal_all();
  ASSERT_OK(cluster.promote("west"));
  cluster.run_for(1s);
  ASSERT_OK(rest_and_check(cluster));

  cluster.traffic().start();
  cluster.hosts().start_the_dead();
  cluster.run_for(3s);
  ASSERT_OK(cluster.rejoin("east"));
  cluster.run_for(3s);
  ASSERT_OK(cluster.catch_up());

  cluster.traffic().start();
  ASSERT_OK(cluster.switch_over("east"));
  cluster.run_for(3s);
  EXPECT_OK(cluster.catch_up());
}

// a-local-copy-sets-lost-writes-aside
TEST(LocalCopy, SetsAsideTheWritesThatARestoreGivesUp) {
  Cluster cluster(1, {.east_nodes = 2, .shards = 1, .source_copies = 2});
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.network().partition("east", "west");
  const Bytes only_here(4 * kKiB, 'x');
  cluster.traffic().client("east", "s0").write_bytes({0, 0, only_here.size()}, only_here, true);
  ASSERT_OK(rest_and_check(cluster));
  cluster.machine("east-0").power_cut();
  cluster.hosts().wipe("east-0");
  cluster.network().reset("east", "west");
  cluster.network().heal_all();
  cluster.hosts().start("east-0");
  cluster.run_for(3s);

  Mayhem mayhem(cluster);
  mayhem.chores.calm_down();
  mayhem.chores.begin([&](Chore& chore) { restore_source(mayhem, chore); });
  ASSERT_OK(
      cluster.await("the restore", [&] { return mayhem.chores.check_all_done().has_value(); }));
  ASSERT_OK(cluster.catch_up());
  const fake::Disk& disk = cluster.machine("east-1").disk();
  EXPECT_OK(cluster.await("the write to be set aside", [&] {
    return std::ranges::any_of(disk.files(), [&](const std::string& path) {
      if (!path.contains("lost-disk") || !path.ends_with("s0.log.changes")) return false;
      Bytes kept(only_here.size(), '\0');
      disk.peek(path)->read_synced(0, kept);
      return kept == only_here;
    });
  }));
}

}  // namespace
}  // namespace tidemark::simulator
