#include <gmock/gmock.h>

#include "admin/reload.h"
#include "node/tests/group.h"
#include "simulator/expect.h"

namespace tidemark::node {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr std::uint64_t kLargestFile = 2 * kGiB;

// leave-an-unfit-volume-out
class Unfit : public testing::Test {
 protected:
  void limit(const std::vector<std::string>& nodes) {
    for (const std::string& node : nodes) {
      group.machine(node).disk().faults().largest_file = kLargestFile;
    }
  }
  std::vector<config::Volume>& volumes() { return group.file.shards.at("s1").volumes; }
  void add_huge_volume() {
    volumes().push_back({"huge", 2 * kLargestFile, "huge"});
    group.leave_alone("huge");
  }
  void expect_the_rest_to_go_on(const std::string& site, const std::string& unfit) {
    ASSERT_OK(group.await("east", [&](const auto&) { return !!group.open("east", "s1.log"); }));
    EXPECT_OK(group.await_commit());
    const admin::SiteStatus status = group.look(site);
    EXPECT_THAT(status.coverage.pending_volumes, Contains(unfit));
    EXPECT_THAT(status.fitness.problems,
                Contains(HasSubstr("cannot hold a file as large as volume " + unfit)));
  }

  Group group{1};
};

TEST_F(Unfit, AVolumeOfANewGroupIsLeftOutUntilItIsRemoved) {
  limit(group.file.nodes_of("east"));
  limit(group.file.nodes_of("west"));
  add_huge_volume();
  for (const auto& [name, node] : group.file.nodes) group.start(name);
  expect_the_rest_to_go_on("east", "huge");
  EXPECT_THAT(group.look("east").coverage.missing_volumes, Contains("huge"));
  EXPECT_THAT(group.look("west").coverage.unprotected_volumes, Contains("huge"));

  group.stop("east-1");
  group.start("east-1");
  expect_the_rest_to_go_on("west", "huge");
  volumes().pop_back();
  ASSERT_OK(group.reload({.may_remove = true}));
  EXPECT_OK(group.await_protection());
  EXPECT_THAT(group.look("east").fitness.problems, testing::IsEmpty());
}

TEST_F(Unfit, ANodeThatWasAwayTakesTheRestOfTheChangeAndTheVolumeOnceItFits) {
  limit({"east-1"});
  ASSERT_OK(group.start_all());
  group.stop("east-1");
  add_huge_volume();
  volumes().push_back({"sound", kMiB, "sound"});
  std::ignore = group.reload();
  group.start("east-1");
  ASSERT_OK(group.await("east", [&](const auto&) { return !!group.open("east", "sound"); }));
  expect_the_rest_to_go_on("east", "huge");
  volumes().push_back({"later", kMiB, "later"});
  EXPECT_OK(group.reload());
  EXPECT_OK(group.check_image("east"));

  group.stop("east-1");
  group.world.machine("east-1").disk().faults() = {};
  group.start("east-1");
  EXPECT_OK(group.await_protection());
  EXPECT_EQ(group.open("east", "huge").value()->size(), 2 * kLargestFile);
}

TEST_F(Unfit, AVolumeThatCannotGrowKeepsItsSizeAndItsData) {
  limit({"east-1"});
  ASSERT_OK(group.start_all());
  group.stop_writes();
  const auto before = group.check_image("east");
  const std::size_t writes = group.writes_in_image;
  group.stop("east-1");
  volumes()[1].size = 2 * kLargestFile;
  std::ignore = group.reload();
  for (int start = 0; start < 2; ++start) {
    group.start("east-1");
    group.world.run_for(3s);
    expect_the_rest_to_go_on("east", volumes()[1].name);
    EXPECT_EQ(group.check_image("east").value(), before.value());
    EXPECT_EQ(group.writes_in_image, writes);
    group.stop("east-1");
  }
}

TEST_F(Unfit, AStandbyCopyThatCannotHoldItLeavesTheShardToItsPartner) {
  limit({group.file.shards.at("s1").home.at("west")});
  add_huge_volume();
  for (const auto& [name, node] : group.file.nodes) group.start(name);
  EXPECT_OK(group.await_commit());
  EXPECT_THAT(group.look("west").fitness.problems, Contains(HasSubstr("cannot hold a file")));
  ASSERT_OK(group.fail_over());
  EXPECT_OK(group.open("west", "huge"));
}

}  // namespace
}  // namespace tidemark::node
