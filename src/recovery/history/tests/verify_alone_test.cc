// With no standby in reach, the source is compared with the other copy in its own site.
#include <gmock/gmock.h>

#include "env/whole_file.h"
#include "history/tests/rig.h"
#include "simulator/tests/scenario.h"

namespace tidemark::history {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(VerifyAlone, FindsAndRepairsWhatDiffersInAPromotedSitesSecondCopy) {
  Rig rig(1, simulator::Shape{.east_nodes = 1, .shards = 1});
  ASSERT_OK(rig.start(simulator::kLight));
  ASSERT_OK(rig.catch_up());
  rig.machine("east-0").kill();
  ASSERT_OK(rig.promote("west"));
  rig.run_for(5s);
  std::vector<inspect::Finding> findings;
  const inspect::Outcome outcome = rig.verify({}, findings);
  EXPECT_TRUE(outcome.has_finished);
  EXPECT_THAT(outcome.problems, testing::ElementsAre(HasSubstr("east-0")));
  EXPECT_THAT(findings, IsEmpty());

  rig.traffic().stop();
  rig.run_for(5s);
  rig.machine("west-1").kill();
  fake::Disk& disk = rig.machine("west-1").disk();
  const std::string folder = simulator::folder_of("s0");
  Bytes other = env::read_file(disk, folder + "/volumes/s0.data", kMiB).value();
  ASSERT_OK(env::replace_file(disk, folder + "/volumes/s0.data", other.replace(0, 4, "junk")));
  ASSERT_OK(env::replace_file(disk, folder + "/trust-volume-s0.data", ""));
  rig.hosts().start("west-1");
  rig.world().run_for(5s);  // The oracle objects to the file.
  rig.verify({.repair = true}, findings);
  ASSERT_EQ(findings.size(), 1);
  EXPECT_EQ(findings[0].doubt, inspect::Doubt::kEither);
  EXPECT_FALSE(findings[0].is_repaired);
  rig.verify({.repair = true, .trust_source = true}, findings);
  EXPECT_TRUE(findings.back().is_repaired);
  findings.clear();
  EXPECT_TRUE(rig.verify({}, findings).has_finished);
  EXPECT_THAT(findings, IsEmpty());
}

TEST(VerifyAlone, ComparesTheLocalCopyOnceItHasWaitedForTheStandby) {
  Rig rig(1, simulator::Shape{.shards = 1, .source_copies = 2});
  ASSERT_OK(rig.start(simulator::kLight));
  rig.run_for(3s);
  for (const char* node : {"west-0", "west-1"}) rig.machine(node).kill();
  std::vector<inspect::Finding> findings;
  const inspect::Outcome outcome = rig.verify({}, findings);
  EXPECT_TRUE(outcome.has_finished);
  EXPECT_EQ(outcome.problems.size(), 2);
  EXPECT_THAT(outcome.problems, Each(HasSubstr("west-")));
  EXPECT_THAT(findings, IsEmpty());
}

TEST(VerifyAlone, AlsoIfTheStandbyAnswersTheOperatorButNotTheSource) {
  Rig rig(1, simulator::Shape{.shards = 1, .source_copies = 2});
  ASSERT_OK(rig.start(simulator::kLight));
  rig.run_for(3s);
  for (const std::string& ours : rig.config().nodes_of("east")) {
    for (const char* theirs : {"west-0", "west-1"}) rig.network().partition(ours, theirs);
  }
  std::vector<inspect::Finding> findings;
  const inspect::Outcome outcome = rig.verify({}, findings);
  EXPECT_TRUE(outcome.has_finished);
  EXPECT_EQ(outcome.problems.size(), 2);
  EXPECT_THAT(outcome.problems, Each(HasSubstr("west-")));
  EXPECT_THAT(findings, IsEmpty());
}

}  // namespace
}  // namespace tidemark::history
