// A handover that the status has promised happens, and a bar ends with its reason.
#include <gmock/gmock.h>

#include "node/export_names.h"
#include "node/tests/copies_rig.h"
#include "node/tests/handover_rig.h"
#include "status/orders.h"
#include "status/whereabouts.h"

namespace tidemark::node {
namespace {

using testing::HasSubstr;

status::Whereabouts forecast(HandoverRig& rig) {
  const status::Answers answers = rig.desk().ask("east");
  return whereabouts_of(rig.config(), summarize(rig.config(), "east", answers), answers).at("s0");
}

void await_promise(HandoverRig& rig) {
  for (int i = 0; i < 3000 && !forecast(rig).can_hand_over(); ++i) rig.run_for(10ms);
  ASSERT_TRUE(forecast(rig).can_hand_over()) << forecast(rig).describe_handover();
}

TEST(HandoverForecast, HoldsAtOnceAndShowsTheRestAfterTwoInARow) {
  HandoverRig rig;
  ASSERT_OK(rig.start());
  for (const auto& [lost, heir] : {std::pair("east-0", "east-1"), {"east-1", "east-0"}}) {
    ASSERT_NO_FATAL_FAILURE(await_promise(rig));
    rig.machine(lost).kill();
    ASSERT_OK(rig.await_serving(heir));
    rig.hosts().start(lost);
  }
  ASSERT_OK(rig.await_movable());
  EXPECT_FALSE(forecast(rig).can_hand_over());
  EXPECT_THAT(rig.fresh_status("east").exposures, testing::Contains(HasSubstr("over and back")));
  ASSERT_OK(rig.order());
  ASSERT_OK(rig.await_serving("east-1"));
  await_promise(rig);
}

TEST(HandoverForecast, PromisesNoneWithoutMirrors) {
  HandoverRig rig(1, {.shards = 1, .source_copies = 2, .mirrors = config::Mirrors::kOff});
  ASSERT_OK(rig.Cluster::start(simulator::kLight));
  ASSERT_OK(rig.await("a current copy", [&] { return rig.prospect().obstacle().empty(); }));
  rig.run_for(3s);
  EXPECT_FALSE(forecast(rig).can_hand_over());
  EXPECT_THAT(forecast(rig).describe_handover(), HasSubstr("`tidemark move`, as it is not mirr"));
}

using DeadHost = CopiesRig;

TEST_F(DeadHost, IsHandedOverThoughAVolumeWasRemovedMeanwhile) {
  group.file.failover.move_after = 15s;
  ASSERT_NO_FATAL_FAILURE(start_all());
  ASSERT_OK(write("east", "s0.data", mail));
  run_for(3s);
  group.machine("east-0").kill();
  group.leave_alone("s0.log");
  std::erase_if(group.file.shards.at("s0").volumes, [](auto& one) { return one.name == "s0.log"; });
  ASSERT_OK(group.reload({true}));
  run_for(25s);
  EXPECT_TRUE(read("east", "s0.data") == mail) << status::causes_of(group.look("east"));
}

TEST_F(DeadHost, ThatHadJustInheritedIsRestoredUnderNewNames) {
  group.file.failover.move_after.reset();
  ASSERT_NO_FATAL_FAILURE(start_all());
  ASSERT_OK(write("east", "s0.log", mail));
  admin::proto::Request order;
  wire::Owner& heir = (*order.mutable_move()->mutable_to())["s0"];
  heir.set_node("east-1");
  heir.set_number(1);
  std::ignore = group.desk().order("east", order);  // The leader refuses it once the seal is begun.
  auto is_handed_over = [&] {
    const env::Entry key = group.world.etcd("east").get(mirror::key_of("s0"));
    return mirror::parse_key("s0", key).value().shard_key.state() == mirror::ShardKey::HANDING_OVER;
  };
  ASSERT_TRUE(group.world.run_until(is_handed_over, 30s));
  empty_the_disk_of("east-1");
  group.start("east-1");
  run_for(8s);
  ASSERT_OK(restore());
  run_for(3s);
  ASSERT_TRUE(group.host("east-1").node().open("s0.log"));
  EXPECT_TRUE(read("east", "s0.log") == mail);
  EXPECT_FALSE(ExportNames(group.host("east-1")).open("s0.log"));
}

class DeadBeforeTheRejoin : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeded, DeadBeforeTheRejoin, testing::Range<std::uint64_t>(1, 7));

TEST_P(DeadBeforeTheRejoin, IsHandedOverAfterIt) {
  HandoverRig rig(GetParam(), {.west_nodes = 3, .shards = 2, .source_copies = 2});
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.promote("west"));
  rig.run_for(3s);
  rig.machine("west-0").kill();
  rig.run_for(2s);
  ASSERT_OK(rig.desk().order("east", [] {
    admin::proto::Request order;
    order.set_rejoin(2);
    return order;
  }()));
  ASSERT_OK(rig.await_serving("west-1"));
  rig.run_for(2s);
  rig.hosts().start("west-0");
  ASSERT_OK(rig.await_movable());
  ASSERT_OK(rig.catch_up());
  EXPECT_OK(rig.await_local_copies());
}

}  // namespace
}  // namespace tidemark::node
