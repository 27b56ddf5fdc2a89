#include "admin/outlook.h"

#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

admin::Outlook look_at_east(Cluster& cluster) {
  admin::Desk desk = cluster.desk();
  admin::Observation seen;
  seen.here.answers = std::make_shared<admin::Answers>(desk.ask("east"));
  seen.there.answers = std::make_shared<admin::Answers>(desk.ask("west"));
  return admin::assess(cluster.config(), "east", std::move(seen));
}

TEST(Outlook, ASiteThatTheCommandCannotReachLeavesSurvivalUnknown) {
  config::Config config = config_of({.mirrors = config::Mirrors::kOn});
  for (auto& [name, site] : config.sites) site.etcd.resize(3);
  Cluster cluster(1, config);
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(3s);
  EXPECT_EQ(look_at_east(cluster).survives_one_loss, true);
  cluster.network().partition("east-operator", "west");
  const admin::Outlook blind = look_at_east(cluster);
  EXPECT_EQ(blind.there->state, admin::State::kUnreachable);
  EXPECT_EQ(blind.survives_one_loss, std::nullopt);
  EXPECT_TRUE(blind.here.lag.has_value());
}

TEST(Outlook, AHostThatOnlyTheCommandCannotReachIsNotCalledDown) {
  Cluster cluster(1);
  ASSERT_OK(cluster.start(kLight));
  cluster.network().partition("east-operator", "east-1");
  const admin::Outlook blind = look_at_east(cluster);
  EXPECT_THAT(blind.unserved_databases, testing::IsEmpty());
  EXPECT_THAT(blind.unconfirmed_databases, testing::ElementsAre("s1"));
  EXPECT_TRUE(blind.shards.at("s1").may_serve);
  EXPECT_EQ(admin::judge(blind, 30s).health, admin::Health::kUnknown);

  cluster.machine("east-1").power_cut();
  cluster.run_for(5s);
  EXPECT_THAT(look_at_east(cluster).unserved_databases, testing::ElementsAre("s1"));
}

TEST(Outlook, AHostWithAnExpiredCertificateIsNotCalledDown) {
  Cluster cluster(1);
  ASSERT_OK(cluster.start(kLight));
  admin::Answers answers = cluster.desk().ask("east");
  answers.nodes.erase("east-1");
  answers.silent["east-1"] = "its certificate is refused: certificate has expired";
  const admin::Outlook outlook =
      admin::assess(cluster.config(), "east", {{std::make_shared<admin::Answers>(answers)}, {}});
  EXPECT_TRUE(outlook.is_service_unknown());
  EXPECT_EQ(outlook.here.fitness.certificate_time_left, 0s);
}

}  // namespace
}  // namespace tidemark::simulator
