// What the source makes of the standby's acknowledgements.
#include "ship/protocol.h"
#include "simulator/tests/scenario.h"
#include "wire/pack.h"

namespace tidemark::simulator {
namespace {

TEST(FaultyStandby, ACommitInsideARecordIsNotTaken) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start());
  bool is_faulty = true;
  cluster.network().tap([&](const fake::Network::Route& route, env::Message& message) {
    if (!is_faulty || !route.is_reply || route.service != ship::service_of("s0")) return;
    auto reply = wire::unpack<ship::proto::ToSource>(message.head);
    if (!reply || !reply->ack().has_committed()) return;
    wire::Position& position =
        *reply->mutable_ack()->mutable_committed()->mutable_source_position();
    position.set_lsn(position.lsn() - 1);
    message.head = reply->SerializeAsString();
  });
  cluster.network().reset("west-0");
  cluster.run_for(3s);
  is_faulty = false;
  EXPECT_OK(cluster.catch_up());
}

// a-comparison-ends-with-a-record
TEST(IdleShard, ForgetsWhatARejoinSentOnceThatIsCommitted) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.network().partition("east", "west");
  cluster.traffic().client("east", "s0").write({1, 0, 400 * kKiB}, true);
  ASSERT_OK(await_answers(cluster));
  cluster.oracle().expect_handover(true);
  ASSERT_OK(cluster.promote("west"));
  cluster.traffic().client("west", "s0").write({1, 0, 400 * kKiB}, true);
  cluster.network().heal_all();
  cluster.run_for(4s);
  ASSERT_OK(cluster.rejoin("east"));
  ASSERT_OK(cluster.catch_up());
  ASSERT_GE(first_shard_of(cluster, "west-0").shipped_bytes(), 400 * kKiB);
  cluster.run_for(500ms);
  ASSERT_OK(cluster.switch_over("east"));
  ASSERT_OK(cluster.catch_up());
  EXPECT_EQ(first_shard_of(cluster, "east-0").shipped_bytes(), 0);
}

}  // namespace
}  // namespace tidemark::simulator
