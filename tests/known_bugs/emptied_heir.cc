// An open bug that hides a loss. test_open_losses.py says why it fails.
#include "node/tests/copies_rig.h"
#include "rejoin/salvage_reader.h"

namespace tidemark::node {
namespace {

// east-1 inherits s0 while the link is down. Its third voter, east-2, stays away.
class Site : public CopiesRig {
 public:
  Site() : CopiesRig(4) {}

  void TestBody() override {
    start_all();
    group.world.network().partition("east", "west");
    ASSERT_OK(write("east", "s0.log", mail));
    run_for(2s);
    const fake::Etcd::Snapshot backup = group.world.etcd("east").snapshot();
    group.machine("east-0").kill();
    ASSERT_TRUE(group.world.run_until(
        [&] { return group.host("east-1").open("s0.log").has_value(); }, 30s));
    ASSERT_OK(write("east", "s0.log", later));
    for (const std::string& node : group.file.nodes_of("east")) group.machine(node).kill();
    group.world.network().heal_all();
    ASSERT_OK(promote("west"));

    group.world.etcd("east").roll_back(backup);
    empty_the_disk_of("east-1");
    group.start("east-0");
    group.start("east-1");
    run_for(10s);
    admin::Desk desk = group.desk();
    const auto disk = rejoin::ask_about_disk(desk.env(), desk.waiter(), "east-0", "s0");
    ASSERT_OK(disk);
    SCOPED_TRACE("the promise");
    EXPECT_TRUE(disk->is_lost);
  }
};

TEST(KnownBug, AnHeirIsNotRuledOutByItsOwnEmptiedDisk) { Site().TestBody(); }

}  // namespace
}  // namespace tidemark::node
