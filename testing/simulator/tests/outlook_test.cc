#include "admin/outlook.h"

#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

TEST(Outlook, ASiteThatTheCommandCannotReachLeavesSurvivalUnknown) {
  config::Config config = config_of({.mirrors = config::Mirrors::kOn});
  for (auto& [name, site] : config.sites) site.etcd.resize(3);
  Cluster cluster(1, config);
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(3s);
  auto look = [&] {
    admin::Desk desk = cluster.desk();
    admin::Observation seen;
    seen.here.answers = std::make_shared<admin::Answers>(desk.ask("east"));
    seen.there.answers = std::make_shared<admin::Answers>(desk.ask("west"));
    return admin::assess(cluster.config(), "east", std::move(seen));
  };
  EXPECT_EQ(look().survives_one_loss, true);
  cluster.network().partition("east-operator", "west");
  const admin::Outlook blind = look();
  EXPECT_EQ(blind.there->state, admin::State::kUnreachable);
  EXPECT_EQ(blind.survives_one_loss, std::nullopt);
  EXPECT_TRUE(blind.here.lag.has_value());
}

}  // namespace
}  // namespace tidemark::simulator
