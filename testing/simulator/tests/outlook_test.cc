#include "status/outlook.h"

#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

status::Outlook look_at_east(Cluster& cluster) {
  admin::Desk desk = cluster.desk();
  status::Observation seen;
  seen.here.answers = std::make_shared<status::Answers>(desk.ask("east"));
  seen.there.answers = std::make_shared<status::Answers>(desk.ask("west"));
  return status::assess(cluster.config(), "east", std::move(seen));
}

TEST(Outlook, ASiteThatTheCommandCannotReachLeavesSurvivalUnknown) {
  config::Config config = config_of({.mirrors = config::Mirrors::kOn});
  for (auto& [name, site] : config.sites) site.etcd.resize(3);
  Cluster cluster(1, config);
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(3s);
  EXPECT_EQ(look_at_east(cluster).survives_one_loss, true);
  cluster.network().partition("east-operator", "west");
  const status::Outlook blind = look_at_east(cluster);
  EXPECT_EQ(blind.there->state, status::State::kUnreachable);
  EXPECT_EQ(blind.survives_one_loss, std::nullopt);
  EXPECT_TRUE(blind.here.lag.has_value());
}

TEST(Outlook, AHostThatOnlyTheCommandCannotReachIsNotCalledDown) {
  Cluster cluster(1);
  ASSERT_OK(cluster.start(kLight));
  cluster.network().partition("east-operator", "east-1");
  const status::Outlook blind = look_at_east(cluster);
  EXPECT_THAT(blind.unserved_databases, testing::IsEmpty());
  EXPECT_THAT(blind.unconfirmed_databases, testing::ElementsAre("s1"));
  EXPECT_TRUE(blind.shards.at("s1").may_serve);
  EXPECT_EQ(status::judge(blind, 30s).health, status::Health::kUnknown);

  cluster.machine("east-1").power_cut();
  cluster.run_for(5s);
  EXPECT_THAT(look_at_east(cluster).unserved_databases, testing::ElementsAre("s1"));
}

TEST(Outlook, AHostWithAnExpiredCertificateIsNotCalledDown) {
  Cluster cluster(1);
  ASSERT_OK(cluster.start(kLight));
  status::Answers answers = cluster.desk().ask("east");
  answers.nodes.erase("east-1");
  answers.silent["east-1"] = "its certificate is refused: certificate has expired";
  const status::Outlook outlook =
      status::assess(cluster.config(), "east", {{std::make_shared<status::Answers>(answers)}, {}});
  EXPECT_TRUE(outlook.is_service_unknown());
  EXPECT_EQ(outlook.here.fitness.certificate_time_left, 0s);
}

}  // namespace
}  // namespace tidemark::simulator
