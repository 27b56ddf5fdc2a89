#include "node/folder_roll.h"

#include <gtest/gtest.h>

#include "fake/world.h"

namespace tidemark::node {
namespace {

class FolderOfANode : public testing::Test {
 protected:
  bool write(const std::string& key) {
    std::optional<bool> is_written;
    roll.compare_and_swap(key, {}, "x", [&](const auto& swap) { is_written = swap && *swap; });
    EXPECT_TRUE(world.run_until([&] { return is_written.has_value(); }, 3s));
    return is_written.value_or(false);
  }

  fake::World world;
  fake::Etcd& etcd = world.etcd("west");
  FolderRoll roll{world.add_machine("west-0", "west").env(), "west-0"};
};

TEST_F(FolderOfANode, IsListedBeforeTheNodesFirstWriteToAnEtcdThatStartedLate) {
  etcd.faults().down = true;
  roll.enrol("own", true);
  EXPECT_FALSE(write("leader"));
  etcd.faults().down = false;
  ASSERT_TRUE(write("leader"));
  EXPECT_EQ(etcd.get("folders/west-0").value, "own\n");
  EXPECT_LT(etcd.get("folders/west-0").revision, etcd.get("leader").revision);
}

TEST_F(FolderOfANode, IsListedAgainInAnEtcdThatWasEmptied) {
  roll.enrol("own", true);
  ASSERT_TRUE(write("leader"));
  etcd.wipe();
  EXPECT_TRUE(world.run_until([&] { return etcd.get("folders/west-0").value == "own\n"; }, 10s));
}

TEST_F(FolderOfANode, ThatNothingVouchesForJoinsNoOthersAndHoldsNoWrite) {
  etcd.put("folders/west-0", "own\n");
  roll.enrol("trial", false);
  EXPECT_TRUE(write("leader"));
  EXPECT_EQ(etcd.get("folders/west-0").value, "own\n");
}

}  // namespace
}  // namespace tidemark::node
