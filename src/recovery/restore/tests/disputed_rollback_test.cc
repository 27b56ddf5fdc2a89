// A rollback of a volume whose copies may differ, since one of them took a file as it was.
#include <gmock/gmock.h>

#include "env/whole_file.h"
#include "restore/tests/damaged.h"

namespace tidemark::restore {
namespace {

using testing::HasSubstr;

// The parameter is the node that trusts a file.
class DisputedRollback : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    ASSERT_OK(rig.prepare());
    ASSERT_OK(rig.await_equal_sites());
    rig.run_for(5s);
  }

  // No write since the snapshot has been to that block.
  void trust(const std::string& start_of_file) {
    rig.cluster().machine(GetParam()).kill();
    fake::Disk& disk = rig.cluster().machine(GetParam()).disk();
    const std::string folder = simulator::folder_of("s2");
    Bytes content = rig.damaged.at("s2.data");
    content.replace(0, start_of_file.size(), start_of_file);
    ASSERT_OK(env::replace_file(disk, folder + "/volumes/s2.data", content));
    ASSERT_OK(env::replace_file(disk, folder + "/trust-volume-s2.data", ""));
    rig.hosts().start(GetParam());
    ASSERT_OK(rig.await("the exports", [&] { return rig.open("s2.data").has_value(); }));
  }
  void expect_a_refusal() {
    const Contents before = rig.read("east").value();
    rig.stop_engines = [] { return fail("the engines were stopped"); };
    EXPECT_THAT(refusal_of(rig.run("good")),
                HasSubstr("nothing was changed: the copies of s2.data differ in 512 B"));
    rig.stop_engines = [] { return Status{}; };
    EXPECT_TRUE(rig.read("east").value() == before);
  }
  void expect_a_rollback_and_its_undo() {
    const Contents before = rig.read("east").value();
    ASSERT_OK(rig.run("good"));
    EXPECT_TRUE(rig.read("east").value() == rig.good);
    ASSERT_OK(rig.run(std::string(rig.last_plan.undo.at("split"))));
    EXPECT_TRUE(rig.read("east").value() == before);
  }

  Damaged rig{1};
};
INSTANTIATE_TEST_SUITE_P(EitherSite, DisputedRollback, testing::Values("east-2", "west-0"));

// roll-back-no-disputed-volume
TEST_P(DisputedRollback, IsRefusedUntilTheDisputeIsSettled) {
  ASSERT_NO_FATAL_FAILURE(trust("junk"));
  rig.run_for(20s);
  expect_a_refusal();
  ASSERT_OK(
      rig.cluster().machine("east-2").disk().remove(simulator::folder_of("s2") + "/disputed"));
  rig.run_for(20s);
  expect_a_rollback_and_its_undo();
}

TEST_P(DisputedRollback, IsRefusedBeforeTheComparisonHasEndedAndAWriteIsAWayOn) {
  ASSERT_NO_FATAL_FAILURE(trust("junk"));
  rig.run_for(1s);
  expect_a_refusal();
  ASSERT_OK(rig.write("s2.data", 0, 512));
  expect_a_rollback_and_its_undo();
}

TEST_P(DisputedRollback, NeedNotWaitForTheComparisonOfAFileThatIsEqual) {
  ASSERT_NO_FATAL_FAILURE(trust(""));
  rig.run_for(1s);
  expect_a_rollback_and_its_undo();
}

}  // namespace
}  // namespace tidemark::restore
