// Which node a promotion gives each shard to, and which orders a node still takes.
#include "simulator/tests/scenario.h"
#include "status/orders.h"

namespace tidemark::simulator {
namespace {

using testing::HasSubstr;

class Owners : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    ASSERT_OK(cluster.catch_up());
  }

  void move_s1_to(const std::string& node) {
    config::Config file = cluster.config();
    file.shards.at("s1").home["west"] = node;
    cluster.edit(std::move(file));
  }
  std::string reload() {
    admin::Desk desk = cluster.desk();
    const Status outcome = hosts.reload(desk);
    return outcome ? "" : outcome.error().message;
  }
  bool serves_s1(const std::string& node) { return hosts.node(node)->open("s1.log").has_value(); }

  Cluster cluster{1, kTwoShards};
  Hosts& hosts = cluster.hosts();
};

TEST_F(Owners, AnOldHomeThatMissedTheMoveDoesNotServeBesideTheNewOne) {
  cluster.machine("west-1").kill();
  move_s1_to("west-0");
  ASSERT_EQ(reload(), "");
  cluster.run_for(3s);
  cut_power(cluster, "east");
  ASSERT_OK(cluster.promote("west"));

  // It hears of the epoch from etcd, and of the config from nobody.
  cluster.network().partition("west-0", "west-1");
  hosts.start("west-1");
  cluster.run_for(10s);
  ASSERT_EQ(hosts.node("west-1")->record().epoch().number(), 2);
  const admin::proto::NodeStatus status = hosts.node("west-1")->status({});
  for (const auto& shard : status.shards()) EXPECT_NE(shard.name(), "s1");

  cluster.network().heal_all();
  ASSERT_OK(cluster.await("the config", [&] { return !hosts.is_behind_the_file("west-1"); }));
  EXPECT_TRUE(serves_s1("west-0"));
  EXPECT_FALSE(serves_s1("west-1"));
}

TEST_F(Owners, TwoHomesOfAShardThatThePromotionDidNotKnowDoNotBothServe) {
  cut_power(cluster, "east");
  cluster.run_for(2s);
  cluster.network().partition("west-0", "west-1");
  config::Config file = cluster.config();
  file.shards.at("s1").home["west"] = "west-0";
  ASSERT_OK(hosts.hand("west-0", file));
  file.shards.erase("s1");
  cluster.edit(std::move(file));
  cluster.console("west").begin_promotion();
  auto both_serve = [&] { return serves_s1("west-0") && serves_s1("west-1"); };
  EXPECT_FALSE(cluster.world().run_until(both_serve, 30s));
  EXPECT_TRUE(serves_s1("west-0") || serves_s1("west-1"));
}

TEST_F(Owners, AHomeThatServesStillCannotBeMoved) {
  ASSERT_OK(cluster.switch_over("west"));
  move_s1_to("west-0");
  EXPECT_THAT(reload(), HasSubstr("has its data on west-1"));
}

TEST_F(Owners, ANodeWhoseDiskFailsItsVoteGetsNoShard) {
  cut_power(cluster, "east");
  cluster.run_for(4s);
  cluster.machine("west-1").disk().faults().write_error_chance = 1;
  ASSERT_OK(cluster.promote("west"));
  EXPECT_TRUE(serves_s1("west-0"));
}

TEST_F(Owners, AnOrderToEnterIsRefusedOnceCommitsHavePassedIt) {
  const wire::SiteRecord then = hosts.node("west-0")->record();
  status::Survey late(cluster.console("west").env(), cluster.config(), "west");
  late.learn(then);
  admin::proto::Request order;
  order.mutable_enter()->set_number(2);
  order.mutable_enter()->set_source_site("west");
  *order.mutable_enter()->mutable_parent_cut() = then.committed();
  cluster.run_for(3s);

  const auto answers = cluster.desk().await<Result<status::Answers>>(
      [&](const auto& done) { status::collect_answers(late, order, done); });
  EXPECT_THAT(answers ? "" : answers.error().message, HasSubstr("commits have passed"));
  ASSERT_OK(cluster.catch_up());
  EXPECT_OK(cluster.promote("west"));
}

// One node could take it, while another that has just thawed commits a later cut.
TEST_F(Owners, AnOrderWithoutEtcdIsRefusedWhenCommitsAreAboutToGoOn) {
  status::Survey late(cluster.console("west").env(), cluster.config(), "west");
  auto give = [&](const admin::proto::Request& order) {
    return cluster.desk().await<Result<status::Answers>>(
        [&](const auto& done) { status::collect_answers(late, order, done); });
  };
  admin::proto::Request order;
  order.set_freeze(true);
  ASSERT_OK(give(order));
  cluster.run_for(9900ms);
  order.set_is_without_etcd(true);
  order.mutable_enter()->set_number(2);
  order.mutable_enter()->set_source_site("west");
  *order.mutable_enter()->mutable_parent_cut() = late.highest().committed();

  const auto answers = give(order);
  ASSERT_THAT(answers ? "" : answers.error().message, HasSubstr("came late"));
  ASSERT_OK(cluster.catch_up());
  EXPECT_OK(cluster.promote("west", true));
}

}  // namespace
}  // namespace tidemark::simulator
