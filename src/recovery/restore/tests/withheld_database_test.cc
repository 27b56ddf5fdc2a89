// What an operator has made of a withheld database outlasts a crash, and the loss of its disks.
#include <gmock/gmock.h>

#include "restore/tests/damaged.h"

namespace tidemark::restore {
namespace {

class WithheldDatabase : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(rig.prepare());
    rig.run_for(1s);
    rig.cluster().oracle().expect_handover(true);
    admin::Desk desk = rig.cluster().desk();
    std::optional<admin::Promotion> promotion;
    ASSERT_OK(desk.await<Result<wire::Epoch>>([&](const auto& done) {
      promotion.emplace(rig.cluster().console("west").env(), desk.config(),
                        admin::PromotionOptions{.site = "west", .lacking_volumes = {"s1.log"}},
                        admin::Promotion::Events{[](const auto&) { return true; }, done});
    }));
    rig.run_for(2s);
    owners = desk.look("west").node_of_shard;
  }
  void lose_and_restore_the_disk_of(const std::string& shard) {
    rig.run_for(5s);
    rig.hosts().wipe(owners.at(shard));
    rig.hosts().start(owners.at(shard));
    rig.run_for(8s);
    rig.begin(true, "west-operator");
    ASSERT_OK(rig.await_outcome());
  }
  bool may_be_carried_back(const std::string& shard, const std::string& volume) {
    const admin::proto::NodeStatus status = rig.hosts().node(owners.at(shard))->status({});
    return std::ranges::any_of(status.shards(), [&](const auto& one) {
      return std::ranges::count(one.returnable_volumes(), volume) > 0;
    });
  }

  Damaged rig{11};
  std::map<std::string, std::string> owners;  // By shard.
};

TEST_F(WithheldDatabase, IsStillCarriedBackAfterARestoreOfItsDisk) {
  ASSERT_NO_FATAL_FAILURE(lose_and_restore_the_disk_of("s1"));
  EXPECT_TRUE(may_be_carried_back("s1", "s1.log"));
}

TEST_F(WithheldDatabase, ThatWasRolledBackIsNotCarriedBackAfterARestoreOfItsDisk) {
  ASSERT_OK(rig.run("good"));
  for (int loss = 0; loss < 2; ++loss) {
    ASSERT_NO_FATAL_FAILURE(lose_and_restore_the_disk_of("s1"));
    EXPECT_FALSE(may_be_carried_back("s1", "s1.log"));
  }
  ASSERT_OK(rig.attach());
  EXPECT_TRUE(rig.read("west") == rig.good);
}

TEST_F(WithheldDatabase, IsServedOnlyOnceItsAttachIsStored) {
  const std::string node = owners.at("s1");
  bool has_crashed = false;
  auto await = [&](const auto& start) {
    const auto is_done = std::make_shared<bool>();
    start([is_done] { *is_done = true; });
    while (!*is_done) {
      rig.run_for(10us);
      if (has_crashed || !rig.hosts().node(node)->open("s1.log")) continue;
      has_crashed = true;
      rig.cluster().machine(node).disk().faults().keep_chance = 0;
      rig.cluster().machine(node).power_cut();
      rig.hosts().start(node);
    }
  };
  admin::Desk desk(rig.cluster().console("west").env(), rig.cluster().config(), await,
                   [](const std::string&) {});
  std::ignore = admin::attach(desk, "west", {"split"}, true);
  ASSERT_TRUE(has_crashed);
  rig.run_for(10s);
  EXPECT_OK(rig.hosts().node(node)->open("s1.log"));
  EXPECT_FALSE(may_be_carried_back("s1", "s1.log"));
}

}  // namespace
}  // namespace tidemark::restore
