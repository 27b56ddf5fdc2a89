// A promotion overtakes a reload, whose config only the old source's etcd has accepted.
#include <gmock/gmock.h>

#include "node/tests/group.h"
#include "simulator/expect.h"

namespace tidemark::node {
namespace {

class OvertakenReload : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(group.start_all());
    group.stop_writes();
  }
  // Only this node hears of it.
  Status hand_a_volume_to(const std::string& node, bool waits) {
    const config::Config before = group.file;
    group.file.shards.at("s1").volumes.push_back({"new.data", kMiB, "new"});
    const Status handed = group.hand(node, waits);
    group.file = before;
    return handed;
  }
  bool etcd_has_the_volume() {
    return group.world.etcd("west").get(group::kKey).value.contains("new.data");
  }

  Group group{1};
};

// take-no-config-from-a-deposed-site
TEST_F(OvertakenReload, IsRefusedByAPromotedNode) {
  ASSERT_OK(group.fail_over());
  const Status handed = hand_a_volume_to("west-1", true);
  ASSERT_FALSE(handed);
  EXPECT_THAT(handed.error().message, testing::HasSubstr("before it was promoted"));
  group.world.run_for(2s);
  EXPECT_FALSE(group.open("west", "new.data"));

  group.file.shards.at("s1").volumes.push_back({"new.data", kMiB, "new"});
  ASSERT_OK(group.reload());
  EXPECT_OK(group.open("west", "new.data"));
}

TEST_F(OvertakenReload, AddsNoVolumeIfTheNodeIsPromotedWhileItTakesIt) {
  group.world.machine("west-1").timing().background_job = {1s, 1s};
  ASSERT_OK(hand_a_volume_to("west-1", false));
  group.world.run_for(1ms);
  group.world.machine("west-1").timing() = {};
  ASSERT_OK(group.fail_over());
  EXPECT_FALSE(group.world.run_until(
      [&] { return group.open("west", "new.data") && !etcd_has_the_volume(); }, 10s));
}

TEST_F(OvertakenReload, ThatWasStoredTooLateDoesNotComeBackWithARestart) {
  group.world.machine("west-1").timing().background_job = {1s, 1s};
  ASSERT_OK(hand_a_volume_to("west-1", false));
  group.world.run_for(1001ms);
  group.world.machine("west-1").timing() = {};
  ASSERT_OK(group.fail_over());
  group.world.run_for(5s);
  group.start("west-1");
  EXPECT_FALSE(group.world.run_until(
      [&] { return group.open("west", "new.data") && !etcd_has_the_volume(); }, 10s));
}

}  // namespace
}  // namespace tidemark::node
