// The old source returns from a backup, to a site that withholds a later image of its database.
#include "admin/detachment.h"
#include "node/tests/copies_rig.h"
#include "rejoin/carry_back.h"

namespace tidemark::node {
namespace {

using testing::HasSubstr;

class OldBackup : public CopiesRig {
 protected:
  void back_up() {
    simulator::add_shard(group.file, {}, "s1").home = {{"east", "east-2"}, {"west", "west-1"}};
    group.file.source_copies = 1;
    group.file.mirrors = config::Mirrors::kOff;
    start_all();
    ASSERT_OK(write("east", "s0.log", mail));
    for (const std::string& node : group.file.nodes_of("east")) {
      disks_[node] = group.machine(node).disk().snapshot();
    }
  }
  void promote_without_s0() {
    ASSERT_OK(write("east", "s0.log", later));
    ASSERT_OK(group.await_commit());
    admin::Desk desk = group.desk();
    group.machine("east-0").kill();
    run_for(5s);
    ASSERT_OK(admin::detach(desk, {"s0"}, true));
    run_for(3s);
    ASSERT_OK(group.fail_over());
    run_for(8s);
  }
  void replace(const std::vector<std::string>& nodes) {
    for (const std::string& node : nodes) {
      group.machine(node).kill();
      ASSERT_OK(group.machine(node).disk().remove(simulator::folder_of("s0")));
      group.start(node);
      run_for(8s);
    }
  }
  void start_the_old_source(bool is_from_the_backup) {
    if (is_from_the_backup) group.world.etcd("east").wipe();
    for (const auto& [node, backup] : disks_) {
      if (is_from_the_backup) group.machine(node).disk().restore(backup);
      group.start(node);
    }
    run_for(15s);
  }
  Status carry_back() {
    admin::Desk desk = group.desk();
    const auto volumes =
        rejoin::volumes_to_carry_back(group.file, desk.ask("east"), desk.ask("west"));
    TRY(volumes);
    TRY(rejoin::carry_back(desk.env(), desk.waiter(), group.file, desk.look("east"),
                           desk.look("west"), *volumes, 0));
    return {};
  }

 private:
  std::map<std::string, fake::Disk::Snapshot> disks_;
};

TEST_F(OldBackup, IsNotCarriedBackToARestoredDisk) {
  back_up();
  promote_without_s0();
  replace({"west-0"});
  ASSERT_OK(restore("west"));
  start_the_old_source(true);
  EXPECT_THAT(error_of(carry_back()), HasSubstr("is old"));
  EXPECT_TRUE(read("west", "s0.log@stale") == later);
}

TEST_F(OldBackup, IsNotCarriedBackOnceBothDisksWereReplacedInTurn) {
  back_up();
  promote_without_s0();
  replace({"west-1", "west-0"});
  ASSERT_OK(restore("west"));
  start_the_old_source(true);
  EXPECT_THAT(error_of(carry_back()), HasSubstr("is old"));
  EXPECT_TRUE(read("west", "s0.log@stale") == later);
}

TEST_F(OldBackup, IsNotCarriedBackOverAFileThatNobodyCanDate) {
  adopt("s0.log", "west-0", blank);
  back_up();
  promote_without_s0();
  replace({"west-0", "west-1"});
  ASSERT_OK(restore("west"));
  start_the_old_source(true);
  EXPECT_THAT(error_of(carry_back()), HasSubstr("cannot tell"));
  EXPECT_TRUE(read("west", "s0.log@stale") == later);
}

TEST_F(OldBackup, TheRightDiskIsCarriedBackToARestoredOne) {
  back_up();
  promote_without_s0();
  replace({"west-1", "west-0"});
  ASSERT_OK(restore("west"));
  start_the_old_source(false);
  EXPECT_OK(carry_back());
}

}  // namespace
}  // namespace tidemark::node
