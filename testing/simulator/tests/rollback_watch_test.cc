// What the oracle lets pass beside a rollback, and what it does not.
#include "simulator/held_copy.h"
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

Image committed_image(Cluster& cluster) {
  const Oracle& oracle = cluster.oracle();
  return read_held_cut(cluster.machine("west-0").disk(), folder_of("s0"),
                       cluster.hosts().parts().at("s0"), oracle.name_of_cut(oracle.committed_cut()))
      .value();
}

TEST(RollbackWatch, AWriteThatWasNeverAnsweredNeitherMakesAMixNorHidesOne) {
  const Stamp began{1s};
  RollbackWatch watch;
  // The log has not changed since the snapshot, but for such a write. The data has one too.
  watch.begin(1, {{"log", {10, 11}}, {"data", {21, 22}}, {"index", {31}}},
              {{"log", 10}, {"data", 20}, {"index", 30}}, began);
  EXPECT_EQ(watch.parted_at(1, {{"log", 10}, {"data", 22}, {"index", 31}}, {}), kNever);
  EXPECT_EQ(watch.parted_at(1, {{"log", 11}, {"data", 20}, {"index", 30}}, {}), began);
  EXPECT_EQ(watch.parted_at(1, {{"log", 10}, {"data", 21}, {"index", 30}}, {}), began);
}

TEST(Oracle, PassesAMixedSalvageOnlyIfItIsCalledSoAndItsRollbackNeverEnded) {
  for (const auto& [is_called_so, has_ended] :
       {std::pair(true, false), {false, false}, {true, true}}) {
    Cluster cluster(1, kOnePair);
    ASSERT_OK(cluster.start(kLight));
    ASSERT_OK(cluster.catch_up());
    Oracle& oracle = cluster.oracle();
    Image mix = committed_image(cluster);
    oracle.expect_rollback({{"s0", Image(mix.size(), 'x')}}, false);
    if (has_ended) oracle.note_rolled_back(1, "s0");
    mix.replace(0, 4 * kKiB, 4 * kKiB, 'x');
    wire::Epoch next;
    next.set_number(2);
    oracle.check_salvage(next, "s0", mix, is_called_so);
    EXPECT_EQ(oracle.verdict().has_value(), is_called_so && !has_ended);
  }
}

TEST(Oracle, APartThatIsRolledBackUnreadBeganAsThePromotedCutAndAsNoOlderOne) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  const Image older = committed_image(cluster);
  cluster.run_for(1s);
  ASSERT_OK(cluster.catch_up());
  const Image promoted = committed_image(cluster);
  ASSERT_FALSE(promoted == older);
  cluster.traffic().client("west", "s0").stay_away();
  cut_power(cluster, "east");
  cluster.run_for(1s);
  cluster.console("west").begin_promotion();
  ASSERT_OK(cluster.await_command("west"));
  Oracle& oracle = cluster.oracle();
  oracle.expect_rollback({{"s0", Image(promoted.size(), 'x')}}, false);
  wire::CutName cut;
  oracle.check_view(cut, "s0", promoted);
  EXPECT_OK(oracle.verdict());
  cut.set_number(1);
  oracle.check_view(cut, "s0", older);
  EXPECT_FALSE(oracle.verdict());
}

TEST(Oracle, ALocalCopyThatMissedTheRollbackOfAWithheldPartStillHasThePromotedCut) {
  Cluster cluster(1, {.east_nodes = 1, .west_nodes = 2, .shards = 1, .source_copies = 2});
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  const Image promoted = committed_image(cluster);
  cluster.traffic().client("west", "s0").stay_away();
  cut_power(cluster, "east");
  cluster.run_for(1s);
  cluster.console("west").begin_promotion();
  ASSERT_OK(cluster.await_command("west"));
  cluster.run_for(3s);
  cluster.machine("west-1").kill();
  const Part& part = cluster.hosts().parts().at("s0");
  ASSERT_FALSE(
      read_received(cluster.machine("west-1").disk(), folder_of("s0"), part)->image.empty());
  Oracle& oracle = cluster.oracle();
  oracle.expect_rollback({{"s0", Image(promoted.size(), 'x')}}, true);
  oracle.expect_any_content(part, false);
  oracle.note_rolled_back(2, "s0");
  EXPECT_FALSE(oracle.check_local_copies_are_current("s0"));
  EXPECT_OK(oracle.verdict());
}

TEST(Oracle, ARollbackThatChangesNothingLeavesWhatTheLastOneBroughtAndNothingOlder) {
  for (const bool is_older : {false, true}) {
    Cluster cluster(1, kOnePair);
    ASSERT_OK(cluster.start(kLight));
    ASSERT_OK(cluster.catch_up());
    const Image older = committed_image(cluster);
    const Image brought(older.size(), 'x');
    Oracle& oracle = cluster.oracle();
    oracle.expect_rollback({{"s0", brought}}, /*is_withheld=*/true);
    oracle.note_rolled_back(1, "s0");
    oracle.expect_rollback({{"s0", Image(older.size(), 'y')}}, /*is_withheld=*/false);
    oracle.reopen(oracle.epoch(), cluster.hosts().parts().at("s0"), "east-0",
                  is_older ? older : brought);
    EXPECT_EQ(oracle.verdict().has_value(), !is_older);
  }
}

}  // namespace
}  // namespace tidemark::simulator
