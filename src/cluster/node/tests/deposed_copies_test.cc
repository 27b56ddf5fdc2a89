// A deposed site's other copies may have all that is left of what the failover lost.
#include "admin/confirm.h"
#include "inspect/divergence.h"
#include "mirror/shard_key.h"
#include "node/tests/copies_rig.h"
#include "rejoin/salvage_reader.h"
#include "simulator/cluster.h"

namespace tidemark::node {
namespace {

class DeposedCopies : public CopiesRig {
 protected:
  void lose_the_owner_in_a_failover(const std::string& owner) {
    group.world.network().partition("east", "west");
    ASSERT_OK(write("east", "s0.log", mail));
    empty_the_disk_of(owner);
    ASSERT_OK(promote("west"));
    group.world.network().heal_all();
    group.start(owner);
    run_for(8s);
  }
};

// keep-the-writes-of-a-deposed-copy
TEST_F(DeposedCopies, ARejoinSetsAsideWhatOnlyTheLocalCopyHas) {
  start_all();
  lose_the_owner_in_a_failover("east-0");
  ASSERT_OK(rejoin("east"));
  EXPECT_TRUE(file_on("east-1", "/data/shards/s0/volumes/s0.log") == blank);
  EXPECT_TRUE(has_set_aside("east-1", mail));
}

TEST_F(DeposedCopies, ARejoinSetsAsideWhatOnlyAnEarlierOwnerHas) {
  start_all();
  ASSERT_OK(move_to("east-1"));
  lose_the_owner_in_a_failover("east-1");
  ASSERT_OK(rejoin("east"));
  EXPECT_TRUE(has_set_aside("east-0", mail));
}

TEST_F(DeposedCopies, ALocalCopyThatReturnsAfterTheRejoinSetsItsWritesAside) {
  start_all();
  group.world.network().partition("east", "west");
  ASSERT_OK(write("east", "s0.log", mail));
  ASSERT_OK(group.fail_over());
  empty_the_disk_of("east-0");
  group.world.network().heal_all();
  group.start("east-0");
  group.start("east-2");
  ASSERT_OK(rejoin("east"));
  group.start("east-1");
  run_for(10s);
  EXPECT_TRUE(has_set_aside("east-1", mail));
}

TEST_F(DeposedCopies, AnHeirThatTheStandbyNeverHeardOfHasTheLastWrites) {
  start_all();
  group.machine("east-0").kill();
  auto is_handed_over = [&] {
    const env::Entry key = group.world.etcd("east").get(mirror::key_of("s0"));
    return mirror::parse_key("s0", key).value().shard_key.state() == mirror::ShardKey::HANDING_OVER;
  };
  ASSERT_TRUE(group.world.run_until(is_handed_over, 30s));
  group.world.network().partition("east", "west");
  run_for(3s);
  admin::Desk desk(group.world.add_operator("in-east", "east").env(), group.file,
                   simulator::await_in(group.world), [](const std::string&) {});
  ASSERT_OK(admin::confirm(desk, "east", true));
  run_for(3s);
  ASSERT_OK(write("east", "s0.log", mail));
  ASSERT_OK(promote("west"));
  group.world.network().heal_all();
  run_for(8s);
  group.start("east-0");
  run_for(8s);
  EXPECT_EQ(group.look("east").node_of_shard.at("s0"), "east-1");
}

TEST_F(DeposedCopies, ASwitchoverSetsNothingAside) {
  start_all();
  ASSERT_OK(write("east", "s0.log", mail));
  ASSERT_OK(group.switch_over("west"));
  ASSERT_OK(write("west", "s0.log", later));
  run_for(10s);
  EXPECT_FALSE(has_set_aside("east-1", mail));
}

TEST_F(DeposedCopies, ASalvageReadsALocalCopyThatHasRestarted) {
  adopt("s0.log", "east-1", blank);
  start_all();
  lose_the_owner_in_a_failover("east-0");
  group.machine("east-1").power_cut();
  group.start("east-1");
  run_for(5s);
  admin::Desk desk = group.desk();
  ASSERT_OK(rejoin::ask_about_disk(desk.env(), desk.waiter(), "east-1", "s0"));
  Bytes salvaged = blank;
  auto save = [&](const std::string&, const inspect::Finding& found) {
    salvaged.replace(found.offset, found.length, found.content);
    return Status{};
  };
  const std::vector<inspect::Divergence::Pair> pairs{{"s0", "east-1", "west-0"}};
  std::optional<inspect::Divergence> divergence;
  ASSERT_OK(desk.await<Status>([&](const auto& done) {
    divergence.emplace(
        desk.env(), group.file, pairs,
        inspect::Divergence::Events{save, [](const auto&) { return Status{}; }, done});
  }));
  EXPECT_TRUE(salvaged == mail);
}

}  // namespace
}  // namespace tidemark::node
