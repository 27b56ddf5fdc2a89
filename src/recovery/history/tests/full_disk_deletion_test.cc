#include <gtest/gtest.h>

#include "history/tests/rig.h"

namespace tidemark::history {
namespace {

TEST(Deletion, WorksOnDisksThatAnotherProgramHasFilled) {
  Rig rig(1, simulator::Shape{.east_nodes = 1, .shards = 1});
  ASSERT_OK(rig.start());
  rig.run_for(1s);
  ASSERT_OK(rig.create({"kept"}));
  rig.run_for(2s);
  ASSERT_OK(rig.catch_up());
  for (const char* node : {"west-0", "west-1"}) {
    fake::Disk& disk = rig.machine(node).disk();
    disk.faults().capacity = disk.bytes_used();
  }
  EXPECT_OK(rig.remove("kept"));
  EXPECT_TRUE(rig.snapshots().snapshots.empty());
}

}  // namespace
}  // namespace tidemark::history
