// One source node calls the standby's copy of another node's shard.
#include "mirror/shard_key.h"
#include "ship/batch.h"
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

TEST(Door, NoCopyTakesAStandInThatItsSilentOwnerHasNotAllowed) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start());
  ASSERT_OK(cluster.catch_up());
  cluster.machine("east-0").pause();
  for (const bool has_restarted : {false, true}) {
    cluster.run_for(2s);
    for (const char* copy : {"west-0", "west-1"}) {
      EXPECT_THAT(refusal_of(cluster, copy, true), HasSubstr("only east-0 may ship shard s0"));
      std::string refusal = refusal_of(cluster, copy, false);
      if (refusal.contains("still ships it")) {  // Its partner has just begun to lead.
        cluster.run_for(500ms);
        refusal = refusal_of(cluster, copy, false);
      }
      EXPECT_THAT(refusal, HasSubstr("has allowed no stand-in"));
    }
    if (has_restarted) break;
    cut_power(cluster, "west");
    cluster.hosts().start_the_dead();
  }
  cluster.machine("east-0").resume();
  EXPECT_OK(cluster.catch_up());
}

TEST(Door, AStandInWithTheSealCannotWriteWhatTheOwnerDidNot) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start());
  ASSERT_OK(cluster.catch_up());
  cluster.hosts().stop("east-0");
  cluster.run_for(4s);
  mirror::ShardKey seal;
  const env::Env env = cluster.machine("east-1").env();
  env.etcd.get_latest(mirror::key_of("s0"), [&](Result<env::Entry> entry) {
    seal = mirror::parse_key("s0", std::move(entry))->shard_key;
  });
  ASSERT_OK(cluster.await("the seal", [&] { return seal.state() == seal.SEALED; }));

  ship::proto::ToStandby hello;
  hello.mutable_hello()->set_version(ship::kProtocolVersion);
  *hello.mutable_hello()->mutable_epoch() = cluster.oracle().epoch();
  hello.mutable_hello()->mutable_mandate()->set_incarnation(seal.durable().incarnation());
  hello.mutable_hello()->mutable_mandate()->set_mark(seal.mandate());
  std::unique_ptr<env::Channel> channel;
  std::string refusal;
  auto on_message = [&](const env::Message& reply) {
    const auto answer = *wire::unpack<ship::proto::ToSource>(reply.head);
    if (answer.has_refusal()) return void(refusal = answer.refusal().reason());
    EXPECT_EQ(answer.ack().durable().secret(), "");
    ship::proto::ToStandby wipe;
    const VolumeId volume = volume_id(cluster.config().shards.at("s0").volumes[0].name);
    ship::add_piece(*wipe.mutable_batch(), {{volume, 0, 4096}, true});
    *wipe.mutable_batch()->mutable_after() = answer.ack().durable();
    channel->send(wire::pack(wipe));
  };
  channel =
      env.network.connect("west-0", ship::service_of("s0"), {}, {on_message, [](const Error&) {}});
  channel->send(wire::pack(hello));
  ASSERT_OK(cluster.await("a refusal", [&] { return !refusal.empty(); }));
  EXPECT_THAT(refusal, HasSubstr("owner did not write"));
  cluster.hosts().start("east-0");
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
