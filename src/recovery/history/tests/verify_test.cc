#include <gmock/gmock.h>

#include "history/disputed.h"
#include "history/tests/rig.h"
#include "undo/protocol.h"
#include "wire/pack.h"

namespace tidemark::history {
namespace {

using testing::IsEmpty;

constexpr std::uint64_t kSlow = 200'000;  // So that much is overwritten during the scan.

class VerifySeeds : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeded, VerifySeeds, testing::Range<std::uint64_t>(1, 7));

TEST_P(VerifySeeds, RaisesNoFalseAlarmUnderLoadAndCrashes) {
  Rig rig(GetParam());
  ASSERT_OK(rig.start());
  rig.run_for(1s);
  std::vector<inspect::Finding> findings;
  const inspect::Outcome calm = rig.verify({.rate = kSlow}, findings);
  EXPECT_THAT(findings, IsEmpty());
  EXPECT_THAT(calm.problems, IsEmpty());
  EXPECT_EQ(calm.cuts.size(), 1);

  const std::string victim = GetParam() % 2 == 0 ? "west-0" : "east-0";
  rig.world().after(rig.world().random().between(0s, 1500ms), [&] { rig.hosts().start(victim); });
  const inspect::Outcome stormy = rig.verify({.rate = kSlow}, findings);
  EXPECT_THAT(findings, IsEmpty());
  EXPECT_FALSE(stormy.cuts.empty());
  ASSERT_OK(rig.catch_up());
}

TEST_P(VerifySeeds, RaisesNoFalseAlarmInABacklog) {
  Rig rig(GetParam(), staging_config());
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.begin_staging());
  std::vector<inspect::Finding> findings;
  const inspect::Outcome outcome = rig.verify({}, findings);
  EXPECT_THAT(findings, IsEmpty());
  EXPECT_FALSE(outcome.cuts.empty() && outcome.problems.empty());
}

TEST(Verify, SaysWhichCopyItCouldNotRead) {
  Rig rig(1, simulator::Shape{.east_nodes = 1, .shards = 1, .is_prefilled = true});
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  rig.run_for(5s);
  fake::DiskFaults& faults = rig.machine("west-1").disk().faults();
  faults.read_error_chance = 1;
  faults.read_errors_in = "/volumes/";  // A journal that cannot be read stops the store.
  std::vector<inspect::Finding> findings;
  rig.verify({}, findings);
  ASSERT_FALSE(findings.empty());
  for (const inspect::Finding& finding : findings) {
    EXPECT_EQ(finding.doubt, inspect::Doubt::kStandby);
    EXPECT_THAT(finding.unreadable, testing::ElementsAre("west-1"));
  }
}

TEST_P(VerifySeeds, WaitsForACopyThatIsCatchingUp) {
  Rig rig(GetParam(), simulator::Shape{.is_prefilled = true});
  ASSERT_OK(rig.start());
  rig.run_for(1s);
  rig.machine("west-1").power_cut();
  rig.run_for(5s);
  rig.network().partition("west-0", "west-1");
  rig.hosts().start("west-1");
  rig.run_for(1s);
  rig.world().after(GetParam() * 1s, [&] { rig.network().heal_all(); });
  std::vector<inspect::Finding> findings;
  EXPECT_THAT(rig.verify({}, findings).problems, IsEmpty());
  EXPECT_THAT(findings, IsEmpty());
}

TEST(Verify, GoesOnWithoutACopyThatStaysAway) {
  Rig rig;
  ASSERT_OK(rig.start());
  rig.run_for(1s);
  rig.machine("west-1").power_cut();
  rig.run_for(5s);
  std::vector<inspect::Finding> findings;
  const inspect::Outcome outcome = rig.verify({}, findings);
  EXPECT_THAT(outcome.cuts, testing::Not(IsEmpty()));
  EXPECT_THAT(outcome.problems,
              testing::AllOf(testing::Not(IsEmpty()), testing::Each(testing::HasSubstr("west-1"))));
}

TEST(Verify, KeepsToItsRate) {
  Rig rig(1, simulator::Shape{.is_prefilled = true});
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  std::vector<inspect::Finding> findings;
  const Nanos began = rig.world().now();
  EXPECT_THAT(rig.verify({.rate = 16 * kKiB}, findings).problems, IsEmpty());
  EXPECT_GT(rig.world().now() - began, 10s);
}

constexpr simulator::Shape kOneLargeShard{
    .east_nodes = 1, .shards = 1, .data_bytes = 16 * kMiB, .is_prefilled = true};

// Interrupts it once it has read `most_bytes`, and has had the time to say so.
inspect::Progress verify_up_to(Rig& rig, std::uint64_t most_bytes, bool resumes = true) {
  bool is_done = false;
  const inspect::Verification verification(
      rig.env(), rig.config(), {}, {.rate = kMiB, .resumes = resumes},
      {[](const inspect::Finding&) { ADD_FAILURE(); },
       [&](const inspect::Outcome& outcome) { is_done = outcome.problems.empty(); }});
  EXPECT_TRUE(rig.world().run_until(
      [&] { return is_done || verification.progress().read_bytes > most_bytes; }, 1min));
  return verification.progress();
}

TEST(Verify, GoesOnOnceWhereItWasInterrupted) {
  Rig rig(1, kOneLargeShard);
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  const std::uint64_t all = verify_up_to(rig, UINT64_MAX).read_bytes;
  ASSERT_GT(all, 5 * kMiB);
  verify_up_to(rig, 5 * kMiB);
  const inspect::Progress resumed = verify_up_to(rig, UINT64_MAX);
  EXPECT_GT(resumed.resumed_share, 0);
  EXPECT_LE(resumed.read_bytes, all - undo::kTurnBytes);
  EXPECT_EQ(verify_up_to(rig, UINT64_MAX).read_bytes, all);

  verify_up_to(rig, 5 * kMiB);
  EXPECT_EQ(verify_up_to(rig, UINT64_MAX, false).read_bytes, all);

  verify_up_to(rig, 5 * kMiB);
  rig.hosts().start("west-1");  // Its disk may be another now.
  EXPECT_EQ(verify_up_to(rig, UINT64_MAX).read_bytes, all);
}

TEST(Verify, ARunThatLacksACopyVoidsWhatAnEarlierOneFoundEqual) {
  Rig rig(1, kOneLargeShard);
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  verify_up_to(rig, 5 * kMiB);
  rig.network().partition("west-0", "west-1");
  rig.run_for(2s);
  {
    const inspect::Verification lacking(
        rig.env(), rig.config(), {}, {.rate = kMiB},
        {[](const inspect::Finding&) {}, [](const inspect::Outcome&) {}});
    ASSERT_TRUE(rig.world().run_until([&] { return !lacking.progress().awaited.empty(); }, 1min));
    ASSERT_TRUE(rig.world().run_until([&] { return lacking.progress().read_bytes > 0; }, 2min));
  }
  rig.network().heal_all();
  EXPECT_EQ(verify_up_to(rig, UINT64_MAX).resumed_share, 0);
}

TEST(Verify, SaysSoWhenTheSourceIsGone) {
  Rig rig;
  ASSERT_OK(rig.start());
  for (const std::string& node : rig.config().nodes_of("east")) rig.machine(node).power_cut();
  std::vector<inspect::Finding> findings;
  const inspect::Outcome outcome = rig.verify({}, findings);
  EXPECT_EQ(outcome.problems.size(), rig.config().shards.size());
  EXPECT_THAT(outcome.cuts, IsEmpty());
}

// The oracle rightly objects to the planted faults, so a second verify judges the repair.
TEST_P(VerifySeeds, RepairsWithoutUndoingNewerWrites) {
  Rig rig(GetParam(), simulator::Shape{.is_prefilled = true});
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  // No checksum speaks against a file that an operator has vouched for.
  const std::string folder = simulator::folder_of("s0");
  rig.machine("west-0").kill();
  fake::Disk& disk = rig.machine("west-0").disk();
  const auto file = disk.open(folder + "/volumes/s0.data", env::OpenMode::kExisting).value();
  ASSERT_OK(file->write(0, simulator::fresh_bytes(rig.world().random(), file->size().value())));
  ASSERT_OK(disk.open(folder + "/trust-volume-s0.data", env::OpenMode::kCreate));
  rig.hosts().start("west-0");
  rig.run_for(2s);
  rig.traffic().start({.bulk_bytes_per_second = 64 * kKiB});

  std::vector<inspect::Finding> findings;
  EXPECT_THAT(rig.verify({.rate = kSlow, .repair = true}, findings).problems, IsEmpty());
  ASSERT_FALSE(findings.empty());
  for (const inspect::Finding& finding : findings) {
    EXPECT_EQ(finding.volume, "s0.data");
    EXPECT_THAT(finding.copies, testing::ElementsAre("west-0"));
    EXPECT_TRUE(finding.is_repaired);
  }
  EXPECT_EQ(count_disputed(disk, folder), findings.size());
  EXPECT_THAT(rig.verify({}, findings).problems, IsEmpty());
  EXPECT_THAT(findings, IsEmpty());
}

TEST(Verify, ARepairIsInEachCopysNextListOfChanges) {
  constexpr std::uint64_t kOffset = 40 * kKiB;
  Rig rig(1, simulator::Shape{.east_nodes = 1, .shards = 1, .is_prefilled = true});
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  rig.run_for(10s);
  const std::string folder = simulator::folder_of("s0");
  rig.machine("west-0").kill();
  fake::Disk& disk = rig.machine("west-0").disk();
  disk.flip_bit(folder + "/volumes/s0.data", kOffset);
  ASSERT_OK(disk.open(folder + "/trust-volume-s0.data", env::OpenMode::kCreate));
  rig.hosts().start("west-0");
  rig.run_for(20s);
  const SnapshotStatus before = rig.create({"before"}).value();
  rig.world().run_for(5s);  // The trusted copy takes no snapshot, but regains it.
  const Bytes content = rig.read(before, "west-1", "s0.data").value();
  EXPECT_TRUE(rig.read(before, "west-0", "s0.data").value() == content);

  std::vector<inspect::Finding> findings;
  rig.verify({.repair = true}, findings);
  ASSERT_EQ(findings.size(), 1);
  const SnapshotStatus after = rig.create({"after"}).value();
  rig.world().run_for(5s);
  for (const char* node : {"west-0", "west-1"}) {
    EXPECT_TRUE(rig.read(after, node, "s0.data").value() == content);
    const auto volume = rig.hosts().node(node)->open(
        undo::changes_export_name(after.about, before.about, "s0.data"));
    const auto runs = rig.wait_for<Result<std::vector<nbd::Run>>>(
        [&](auto done) { volume.value()->bitmap()->status(kOffset, 512, done); });
    EXPECT_FALSE(runs.value().at(0).is_hole) << node;
  }
  EXPECT_EQ(count_disputed(rig.machine("west-1").disk(), folder), 0);
}

TEST_P(VerifySeeds, AQuickRunRaisesNoFalseAlarmUnderLoad) {
  Rig rig(GetParam(), simulator::Shape{.is_prefilled = true});
  ASSERT_OK(rig.start());
  rig.run_for(1s);
  std::vector<inspect::Finding> findings;
  EXPECT_THAT(rig.verify({.is_quick = true}, findings).problems, IsEmpty());
  EXPECT_THAT(findings, IsEmpty());
}

TEST(Verify, AQuickRunFindsWhatAFullOneDoesAndReadsLittleElse) {
  Rig rig(1, kOneLargeShard);
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  rig.run_for(10s);
  const std::string folder = simulator::folder_of("s0");
  std::uint64_t offset = 0;
  for (const std::string node : {"west-1", "west-0"}) {
    rig.machine(node).kill();
    fake::Disk& disk = rig.machine(node).disk();
    for (const std::uint64_t gap : {6 * kMiB + 5, 20 * kKiB}) {
      disk.flip_bit(folder + "/volumes/s0.data", offset += gap);
    }
    ASSERT_OK(disk.open(folder + "/trust-volume-s0.data", env::OpenMode::kCreate));
    rig.hosts().start(node);
    rig.run_for(20s);
  }
  const auto found_by = [&](const inspect::CheckOptions& options) {
    std::vector<inspect::Finding> findings;
    EXPECT_THAT(rig.verify(options, findings).problems, IsEmpty());
    std::vector<std::tuple<std::uint64_t, std::uint64_t, std::vector<std::string>>> all;
    all.reserve(findings.size());
    for (const inspect::Finding& one : findings)
      all.emplace_back(one.offset, one.length, one.copies);
    return all;
  };
  const auto expected = found_by({});
  ASSERT_EQ(expected.size(), 4);
  const fake::DiskCounters& counters = rig.machine("east-0").disk().counters();
  const std::uint64_t read_before = counters.bytes_read;
  EXPECT_EQ(found_by({.is_quick = true}), expected);
  EXPECT_LT(counters.bytes_read - read_before, kMiB);
}

// What each party read in one block: a hash, 0 for zeroes, or -1 for an error.
std::optional<inspect::Doubt> doubt_among(const std::vector<int>& opinions) {
  std::vector<proto::Digests> digests(opinions.size());
  std::vector<const proto::Digests*> all;
  for (std::size_t i = 0; i < opinions.size(); ++i) {
    if (opinions[i] < 0) digests[i].add_unreadable(512);
    if (opinions[i] > 0) digests[i].add_offsets(512);
    if (opinions[i] > 0) digests[i].add_hashes(opinions[i]);
    all.push_back(&digests[i]);
  }
  const auto differences = inspect::judge(all, {VolumeId{1}, 0, 1024}, 512);
  return differences.empty() ? std::nullopt : std::optional(differences.front().doubt);
}

TEST(Verdict, GoesAsFarAsTheEvidence) {
  EXPECT_EQ(doubt_among({1, 1, 1}), std::nullopt);
  EXPECT_EQ(doubt_among({1, 2, 1}), inspect::Doubt::kStandby);
  EXPECT_EQ(doubt_among({1, -1}), inspect::Doubt::kStandby);
  EXPECT_EQ(doubt_among({1, 0, 0}), inspect::Doubt::kSource);
  EXPECT_EQ(doubt_among({-1, -1}), inspect::Doubt::kSourceUnreadable);
  EXPECT_EQ(doubt_among({0, 2}), inspect::Doubt::kEither);
  EXPECT_EQ(doubt_among({1, 2, 3}), inspect::Doubt::kEither);
  EXPECT_EQ(doubt_among({1, 2, -1}), inspect::Doubt::kEither);
}

TEST(Verdict, JoinsNoMoreThanARepairCanRead) {
  proto::Digests source, copy;
  const std::uint64_t end = undo::kTurnBytes + 512;
  for (std::uint64_t offset = 0; offset < end; offset += 512) {
    proto::Digests& holder = offset < undo::kTurnBytes / 2 ? source : copy;
    holder.add_offsets(offset);
    holder.add_hashes(1);
  }
  const auto differences = inspect::judge({&source, &copy}, {VolumeId{1}, 0, end}, 512);
  ASSERT_EQ(differences.size(), 2);
  EXPECT_EQ(differences.front().extent.length, undo::kTurnBytes);
}

}  // namespace
}  // namespace tidemark::history
