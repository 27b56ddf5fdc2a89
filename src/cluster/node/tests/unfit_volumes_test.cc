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
    const status::SiteStatus status = group.look(site);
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

// ship-past-a-volume-that-is-too-large
class UnfitForTheStandby : public Unfit {
 protected:
  void SetUp() override {
    limit(group.file.nodes_of("west"));
    add_huge_volume();
    group.world.network().block("east-1", "ship/s1");
    for (const auto& [name, node] : group.file.nodes) group.start(name);
    ASSERT_OK(group.await("east", [&](const auto&) { return !!group.open("east", "huge"); }));
    client = group.open("east", "huge").value();
    group.stop("west-0");
    group.world.network().heal_all();
    write(0);
    group.world.run_for(5s);
    EXPECT_THAT(group.look("east").problems, testing::Not(Contains(HasSubstr("is not copied"))));
    group.start("west-0");
    ASSERT_OK(group.await_commit());
    write(3 * kGiB);
    expect_unprotected();
  }
  void write(std::uint64_t offset) {
    client->write(offset, block, true, [](const Status& written) { EXPECT_OK(written); });
    group.world.run_for(1s);
  }
  void expect_unprotected() {
    for (const char* site : {"east", "west"}) {
      EXPECT_THAT(group.look(site).coverage.unprotected_volumes, testing::ElementsAre("huge"));
    }
  }
  void make_room() {
    for (const std::string& node : group.file.nodes_of("west")) {
      group.stop(node);
      group.world.machine(node).disk().faults() = {};
      group.start(node);
    }
  }

  const Bytes block = Bytes(4096, 'x');
  std::shared_ptr<nbd::Export> client;
};

// copy-only-beside-watched-clients
TEST_F(UnfitForTheStandby, ItsShardShipsAndItFollowsOnceItFits) {
  make_room();
  group.world.run_for(10s);
  expect_unprotected();
  EXPECT_THAT(group.look("east").problems, Contains(HasSubstr("until its clients reconnect")));
  client.reset();
  ASSERT_OK(group.await_protection());
  ASSERT_OK(group.fail_over());
  int reads = 0;
  client = group.open("west", "huge").value();
  for (const std::uint64_t offset : {0 * kGiB, 3 * kGiB}) {
    client->read(offset, 4096, [&](const Result<Bytes>& data) { reads += data == block ? 1 : 0; });
  }
  group.world.run_for(1s);
  EXPECT_EQ(reads, 2);
}

TEST_F(UnfitForTheStandby, NoSwitchoverLosesItAndNoFailoverServesIt) {
  client.reset();
  group.stop("east-1");
  group.start("east-1");
  ASSERT_OK(group.await_commit());
  expect_unprotected();
  EXPECT_FALSE(group.switch_over("west"));
  ASSERT_OK(group.fail_over());
  make_room();
  ASSERT_OK(group.await("west", [&](const auto&) { return !!group.open("west", "s1.log"); }));
  EXPECT_FALSE(group.open("west", "huge"));
}

}  // namespace
}  // namespace tidemark::node
