// A local copy is verified and reported as any other copy is.
#include <gmock/gmock.h>

#include "history/tests/rig.h"
#include "status/block_health.h"

namespace tidemark::history {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class LocalCopyCheck : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(rig.start());
    rig.run_for(3s);
  }

  void rot() {
    constexpr std::uint64_t kSpot = 28 * kKiB;
    ASSERT_OK(rig.catch_up());
    rig.run_for(30s);  // Past its first scrub.
    rig.machine("east-1").disk().flip_bit(simulator::folder_of("s0") + "/volumes/s0.data", kSpot);
    rig.hosts().wounds().note_rot("east-1", "s0.data", kSpot);
  }

  Rig rig{1, simulator::Shape{.shards = 1, .source_copies = 2, .is_prefilled = true}};
  std::vector<inspect::Finding> findings;
};

TEST_F(LocalCopyCheck, RaisesNoFalseAlarmUnderLoad) {
  for (const bool is_quick : {false, true, false}) {
    const inspect::Outcome outcome = rig.verify({.rate = 200'000, .is_quick = is_quick}, findings);
    EXPECT_THAT(outcome.problems, IsEmpty());
    EXPECT_EQ(outcome.cuts.size(), 1);
  }
  EXPECT_THAT(findings, IsEmpty());
  EXPECT_OK(rig.catch_up());
}

TEST_F(LocalCopyCheck, FindsRotAndTheStatusCountsIt) {
  rot();
  EXPECT_THAT(rig.verify({}, findings).problems, IsEmpty());
  EXPECT_EQ(status::total_blocks(rig.desk().ask("east")).found, 1);
}

TEST_F(LocalCopyCheck, NamesOneThatCannotBeRead) {
  ASSERT_OK(rig.catch_up());
  rig.run_for(5s);
  fake::DiskFaults& faults = rig.machine("east-1").disk().faults();
  faults.read_error_chance = 1;
  faults.read_errors_in = "/volumes/";
  rig.verify({}, findings);
  ASSERT_FALSE(findings.empty());
  for (const inspect::Finding& finding : findings) {
    EXPECT_EQ(finding.doubt, inspect::Doubt::kLocalCopy);
    EXPECT_THAT(finding.unreadable, ElementsAre("east-1"));
  }
}

TEST_F(LocalCopyCheck, GoesOnWithoutOneThatIsAwayAndSaysSo) {
  rig.machine("east-1").power_cut();
  rig.run_for(10s);
  const inspect::Outcome outcome = rig.verify({}, findings);
  EXPECT_FALSE(outcome.cuts.empty());
  EXPECT_THAT(outcome.problems, ElementsAre(HasSubstr("east-1")));
}

TEST(Verdict, ALocalCopyIsNoWitnessForItsSource) {
  std::vector<proto::Digests> digests(2);
  for (const std::uint64_t version : {0U, 1U}) {
    digests[version].add_offsets(0);
    digests[version].add_hashes(version);
  }
  const proto::Digests* ours = &digests.front();
  const proto::Digests* theirs = &digests.back();
  const Extent block{{}, 0, 4 * kKiB};
  EXPECT_EQ(inspect::judge({ours, theirs, theirs, ours}, block, block.length, true).at(0).doubt,
            inspect::Doubt::kSource);
  EXPECT_EQ(inspect::judge({ours, ours, theirs}, block, block.length, true).at(0).doubt,
            inspect::Doubt::kLocalCopy);
}

}  // namespace
}  // namespace tidemark::history
