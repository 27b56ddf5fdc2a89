// No copy of a detached shard has the committed cut, yet each may have to move.
#include <gmock/gmock.h>

#include "admin/detachment.h"
#include "node/tests/copy_moves.h"
#include "simulator/expect.h"

namespace tidemark::node {
namespace {

TEST(DetachedCopy, MovesWithItsLastImage) {
  Group group(1, {.east_nodes = 3, .west_nodes = 4, .shards = 2});
  group.file.mirrors = config::Mirrors::kOff;
  ASSERT_OK(group.start_all());
  group.machine("east-0").kill();
  group.world.run_for(5s);
  admin::Desk desk = group.desk();
  ASSERT_OK(admin::detach(desk, {"s0"}, true));
  ASSERT_OK(group.await_commit());
  group.stop_writes();
  auto image_on = [&](const std::string& node) -> std::uint64_t {
    for (const auto status = group.host(node).node().status({});
         const auto& copy : status.shards()) {
      if (copy.name() == "s0") return copy.image_cut();
    }
    return 0;
  };
  const std::uint64_t last = image_on("west-0");
  ASSERT_NE(last, 0);

  ASSERT_OK(move_copy(group, "s0", "west-0", "west-3"));
  EXPECT_EQ(image_on("west-3"), last);
}

}  // namespace
}  // namespace tidemark::node
