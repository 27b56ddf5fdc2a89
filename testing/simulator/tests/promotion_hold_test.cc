// A promotion without etcd, in a site whose etcd works after all.
#include "simulator/tests/scenario.h"
#include "wire/pack.h"

namespace tidemark::simulator {
namespace {

using testing::Contains;
using testing::HasSubstr;

class VoterWithoutEtcd : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    cluster.run_for(2s);
    cut_off = cluster.fresh_status("west").leader;
    other = cut_off == "west-0" ? "west-1" : "west-0";
    cluster.oracle().expect_handover(true);
  }

  // Runs the command until both have voted, and `strike` just before its order leaves.
  void promote_until_the_order(const std::function<void()>& strike) {
    cluster.console("west").begin_promotion(true);
    ASSERT_TRUE(cluster.world().run_until([&] { return votes == 2; }, 10s));
    strike();
  }

  // The command reaches neither it nor the source, and the other node has no etcd.
  void begin_the_epoch_on_the_other_alone() {
    promote_until_the_order([&] {
      cluster.world().etcd("west").faults().unreachable_from.insert(other);
      cluster.network().partition(cut_off, other);
      cluster.network().partition(other, "east");
      cluster.network().block(operators_machine, cut_off);
      cluster.network().partition(operators_machine, "east");
    });
    ASSERT_OK(cluster.await("the epoch", [&] { return record_of(other).epoch().number() == 2; }));
    ASSERT_EQ(record_of(cut_off).epoch().number(), 1);
  }

  void expect_it_to_serve_the_promoted_cut() {
    cluster.run_for(25s);
    EXPECT_LE(record_of(cut_off).committed().number(),
              record_of(other).epoch().parent_cut().number());
    cluster.network().heal_all();
    cluster.world().etcd("west").faults() = {};
    EXPECT_OK(cluster.promote("west"));
  }

  const wire::SiteRecord& record_of(const std::string& node) {
    return cluster.hosts().node(node)->record();
  }

  void count_vote(const fake::Network::Route& route, const env::Message& message) {
    if (route.service != status::kService || !route.is_reply) return;
    const auto answer = wire::unpack<admin::proto::NodeStatus>(message.head);
    if (!answer || !answer->vote().memory().has_accepted()) return;
    ++votes;
    operators_machine = route.to;
  }

  VoterWithoutEtcd() {
    cluster.network().tap([this](const auto& route, auto& message) { count_vote(route, message); });
  }

  int votes = 0;
  std::string operators_machine;
  Cluster cluster{1, kTwoShards};
  std::string cut_off;
  std::string other;
};

// a-voter-waits-for-every-node
TEST_F(VoterWithoutEtcd, ThatMissesTheOrderCommitsNothingPastTheCut) {
  ASSERT_NO_FATAL_FAILURE(begin_the_epoch_on_the_other_alone());
  expect_it_to_serve_the_promoted_cut();
}

TEST_F(VoterWithoutEtcd, RemembersThatAfterARestart) {
  ASSERT_NO_FATAL_FAILURE(begin_the_epoch_on_the_other_alone());
  cluster.hosts().start(cut_off);
  expect_it_to_serve_the_promoted_cut();
}

TEST_F(VoterWithoutEtcd, GoesOnOnceEveryNodeHasSaidThatNoOrderCame) {
  promote_until_the_order([&] {
    cluster.console("west").interrupt();
    cluster.machine(other).kill();
  });
  cluster.run_for(15s);
  EXPECT_THAT(cluster.fresh_status("west").problems,
              Contains(HasSubstr("may have begun on " + other)));
  cluster.hosts().start(other);
  EXPECT_OK(cluster.catch_up());
}

}  // namespace
}  // namespace tidemark::simulator
