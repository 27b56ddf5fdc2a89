// A source host loses its route to the other site, and ships by way of a neighbour.
#include "ship/detour.pb.h"
#include "ship/protocol.h"
#include "ship/tunnel.h"
#include "simulator/tests/scenario.h"
#include "wire/pack.h"

namespace tidemark::simulator {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class NoRoute : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start());
    cluster.run_for(2s);
  }
  void expect_commits_to_go_on() {
    cluster.run_for(15s);
    for (int look = 0; look < 10; ++look) {
      const std::uint64_t before = cluster.oracle().whole_cut();
      cluster.run_for(1s);
      ASSERT_GT(cluster.oracle().whole_cut(), before) << look;
    }
    EXPECT_LT(cluster.fresh_status("west").lag.value_or(1h), 1s);
  }
  const status::Problems& problems() { return cluster.fresh_status("east").problems; }

  Cluster cluster{1, {.east_nodes = 4, .shards = 4}};
};

class NoRouteOfAnyHost : public NoRoute, public testing::WithParamInterface<int> {};

// One of them leads.
TEST_P(NoRouteOfAnyHost, HoldsNobodyBackAndLosesNothing) {
  cluster.network().partition(fmt::format("east-{}", GetParam()), "west");
  expect_commits_to_go_on();
  EXPECT_THAT(problems(), Contains(HasSubstr(fmt::format("s{}: ships by way of", GetParam()))));
  ASSERT_OK(cluster.catch_up());
  EXPECT_OK(cluster.promote("west"));
}

INSTANTIATE_TEST_SUITE_P(, NoRouteOfAnyHost, testing::Range(0, 4));

TEST_F(NoRoute, EndsWhenTheRouteIsBack) {
  cluster.network().block("west", "east-2");
  expect_commits_to_go_on();
  cluster.network().heal_all();
  cluster.run_for(10s);
  EXPECT_THAT(problems(), IsEmpty());
  EXPECT_OK(cluster.catch_up());
}

TEST_F(NoRoute, OutlastsItsCarrierAndACopy) {
  cluster.network().partition("east-2", "west");
  expect_commits_to_go_on();
  ASSERT_THAT(problems(), Contains(HasSubstr("by way of east-3")));
  cluster.machine("east-3").power_cut();
  expect_commits_to_go_on();
  cluster.machine("west-0").kill();
  expect_commits_to_go_on();
}

// Only a shard's own node may name its volumes, as it does in its first hello.
TEST_F(NoRoute, AHostThatStartsWithoutOneShips) {
  cluster.machine("east-2").kill();
  cluster.network().partition("east-2", "west");
  cluster.hosts().start("east-2");
  cluster.run_for(10s);
  expect_commits_to_go_on();
  EXPECT_OK(cluster.catch_up());
}

TEST_F(NoRoute, IsNotSuspectedWhenTheWholeLinkComesBack) {
  for (Nanos outage = 3s; outage < 10s; outage += 1300ms) {
    cluster.network().partition("east", "west");
    cluster.run_for(outage);
    cluster.network().heal_all();
    for (int look = 0; look < 5; ++look) {
      cluster.run_for(1s);
      ASSERT_THAT(problems(), testing::Not(Contains(HasSubstr("by way of"))));
    }
  }
}

TEST(NoRouteOfARack, HoldsNobodyBackThoughTheNextTenHostsLackItToo) {
  Cluster cluster(1, {.east_nodes = 16, .shards = 2});
  ASSERT_OK(cluster.start(kLight));
  const std::vector<std::string> nodes = cluster.config().nodes_of("east");
  for (const std::string& node : std::span(nodes).first(11)) {
    cluster.network().partition(node, "west");
  }
  for (int second = 0; second < 35; ++second) {
    cluster.run_for(1s);
    ASSERT_LT(cluster.fresh_status("west").lag.value_or(1h) / 1s, 20);
  }
  ASSERT_OK(cluster.catch_up());
  EXPECT_OK(cluster.promote("west"));
}

TEST_F(NoRoute, ACarrierCannotUseAProofAgain) {
  const std::string service = ship::service_of("s0");
  std::vector<env::Message> replies;
  bool is_closed = false;
  auto call = [&] {
    replies.clear();
    is_closed = false;
    auto channel = cluster.machine("east-1").env().network.connect(
        "west-0", ship::carried(service), {},
        {[&](const env::Message& reply) { replies.push_back(reply); },
         [&](const Error&) { is_closed = true; }});
    channel->send({});
    cluster.run_for(100ms);
    return channel;
  };
  auto channel = call();
  ASSERT_EQ(replies.size(), 1);
  const Bytes nonce = wire::unpack<ship::proto::Challenge>(replies[0].head)->nonce();
  ship::proto::Proof proof;
  proof.set_signature(
      *cluster.machine("east-0").env().network.sign(ship::statement_of(service, "east-1", nonce)));
  channel->send(wire::pack(proof));
  cluster.run_for(100ms);
  EXPECT_FALSE(is_closed);

  channel = call();
  channel->send(wire::pack(proof));
  cluster.run_for(100ms);
  EXPECT_TRUE(is_closed);
}

}  // namespace
}  // namespace tidemark::simulator
