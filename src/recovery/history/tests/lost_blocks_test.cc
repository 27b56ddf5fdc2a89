// Blocks that a snapshot has lost on one copy are found unasked, reported, and mended.
#include <gmock/gmock.h>

#include "history/tests/rig.h"

namespace tidemark::history {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

TEST(LostBlocks, AreReportedUntilTheOtherCopyGivesThem) {
  Rig rig(1, simulator::Shape{.east_nodes = 1, .shards = 1});
  ASSERT_OK(rig.start());
  rig.run_for(2s);
  ASSERT_OK(rig.create({"kept"}));
  rig.run_for(2s);
  ASSERT_OK(rig.catch_up());
  rig.machine("west-0").kill();
  fake::Disk& disk = rig.machine("west-1").disk();
  for (const std::string& path : disk.files()) {
    if (path.contains("/history/0")) disk.flip_bit(path, disk.peek(path)->size() - 1);
  }
  rig.run_for(40s);
  const auto is_reported = Contains(HasSubstr("on west-1, snapshot kept has lost blocks"));
  EXPECT_THAT(rig.fresh_status("west").problems, is_reported);
  rig.hosts().start("west-0");
  rig.run_for(40s);
  EXPECT_THAT(rig.fresh_status("west").problems, Not(is_reported));
  rig.machine("west-0").kill();
  rig.machine("west-1").power_cut();
  rig.hosts().start("west-1");
  rig.run_for(3s);
  EXPECT_OK(rig.check_snapshot("kept"));
}

}  // namespace
}  // namespace tidemark::history
