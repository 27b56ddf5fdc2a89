#include <gmock/gmock.h>

#include "admin/reload_turns.h"
#include "node/tests/group.h"
#include "simulator/expect.h"

namespace tidemark::node {
namespace {

using testing::ElementsAre;

TEST(LargeReload, StandbyNodesThatShareNoShardTakeItTogether) {
  Group group(1, {.east_nodes = 6, .west_nodes = 6, .shards = 6});
  ASSERT_OK(group.start_all());
  EXPECT_THAT(admin::reload_turns(group.file, group.desk().ask("west")),
              ElementsAre(ElementsAre("west-0", "west-2", "west-4"),
                          ElementsAre("west-1", "west-3", "west-5")));
  for (auto& [name, shard] : group.file.shards) {
    shard.volumes.push_back({name + ".new", 64 * kKiB, name});
  }
  ASSERT_OK(group.reload());
  ASSERT_OK(group.await_protection());
  EXPECT_EQ(group.failed_writes, 0);
  ASSERT_OK(group.fail_over());
  EXPECT_EQ(group.check_image("west").value().size(), 18);
}

}  // namespace
}  // namespace tidemark::node
