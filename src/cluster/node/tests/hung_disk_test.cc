// A node's loop leaves the disk to its workers, so that a disk which hangs does not silence it.
#include <gmock/gmock.h>

#include "node/tests/group.h"
#include "simulator/expect.h"

namespace tidemark::node {
namespace {

class LoopAndDisk : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(group.start_all());
    for (const auto& [name, node] : group.file.nodes) used_by(name).clear();
  }
  void TearDown() override {
    for (const auto& [name, node] : group.file.nodes) {
      EXPECT_THAT(used_by(name), testing::IsEmpty()) << name;
    }
  }
  std::set<std::string>& used_by(const std::string& node) {
    return group.world.machine(node).paths_used_on_loop();
  }

  Group group{1};
};

TEST_F(LoopAndDisk, AConfigIsRehearsedAndTakenOffTheLoop) {
  group.file.bandwidth_cap = 50 * kMiB;
  EXPECT_OK(group.reload());
}

// It would race with the store's own writes, and could leave an older state in the second slot.
TEST_F(LoopAndDisk, ARehearsalWritesNothing) {
  group.stop_writes();
  ASSERT_OK(group.await_protection());
  group.world.run_for(10s);
  const fake::Disk& disk = group.world.machine("east-0").disk();
  const std::uint64_t written = disk.counters().bytes_written;
  EXPECT_OK(group.reload({.is_dry_run = true}));
  EXPECT_EQ(disk.counters().bytes_written, written);
}

TEST(LoopAndBacklog, NeitherAPromotionNorTheEndOfARejoinDeletesOneOnTheLoop) {
  Group group(1);
  ASSERT_OK(group.start_all());
  ASSERT_OK(group.fail_over());
  ASSERT_OK(group.rejoin_east());
  for (const auto& [name, node] : group.file.nodes) {
    EXPECT_THAT(group.world.machine(name).paths_used_on_loop(),
                testing::Not(testing::Contains(testing::EndsWith("/carried"))))
        << name;
  }
}

}  // namespace
}  // namespace tidemark::node
