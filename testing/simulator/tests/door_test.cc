// One source node calls the standby's copy of another node's shard.
#include "ship/protocol.h"
#include "simulator/tests/scenario.h"
#include "wire/pack.h"

namespace tidemark::simulator {
namespace {

using testing::HasSubstr;

// Empty if the standby takes the stream.
std::string refusal_of(Cluster& cluster, const std::string& copy, bool names_volumes) {
  ship::proto::ToStandby message;
  message.mutable_hello()->set_version(ship::kProtocolVersion);
  *message.mutable_hello()->mutable_epoch() = cluster.oracle().epoch();
  if (names_volumes) message.mutable_hello()->mutable_layout();
  std::optional<ship::proto::ToSource> answer;
  auto on_message = [&](const env::Message& reply) {
    if (!answer) answer = *wire::unpack<ship::proto::ToSource>(reply.head);
  };
  const auto channel = cluster.machine("east-1").env().network.connect(
      copy, ship::service_of("s0"), {}, {on_message, [](const Error&) {}});
  channel->send(wire::pack(message));
  EXPECT_OK(cluster.await("an answer", [&] { return answer.has_value(); }));
  return answer ? answer->refusal().reason() : "";
}

// ship-only-your-own
TEST(Door, NeitherCopyTakesAShardFromAnotherNodeWhileItsOwnerShips) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start());
  for (const char* copy : {"west-0", "west-1"}) {
    EXPECT_THAT(refusal_of(cluster, copy, true), HasSubstr("only east-0 may ship shard s0"));
    EXPECT_THAT(refusal_of(cluster, copy, false), HasSubstr("east-0 still ships it"));
  }
  EXPECT_OK(cluster.catch_up());
}

TEST(Door, AStandInIsTakenOnceTheOwnerIsSilentButCannotChangeTheVolumes) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start());
  cluster.machine("east-0").pause();
  cluster.run_for(500ms);
  EXPECT_THAT(refusal_of(cluster, "west-0", true), HasSubstr("only east-0 may ship shard s0"));
  EXPECT_EQ(refusal_of(cluster, "west-0", false), "");
  cluster.machine("east-0").resume();
  EXPECT_OK(cluster.catch_up());
}

TEST(Door, NoNodeOfTheDeposedSiteStandsInAtASecondCopy) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start());
  ASSERT_OK(cluster.catch_up());
  ASSERT_OK(cluster.promote("west"));
  cluster.run_for(2s);
  cluster.machine("west-0").pause();
  cluster.run_for(500ms);
  EXPECT_THAT(refusal_of(cluster, "west-1", false), HasSubstr("only west-0 may ship shard s0"));
}

}  // namespace
}  // namespace tidemark::simulator
