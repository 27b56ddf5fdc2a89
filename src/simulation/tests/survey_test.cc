#include "admin/survey.h"

#include "simulation/cluster.h"
#include "simulation/expect.h"

namespace tidemark::simulation {
namespace {

TEST(Survey, HearsANodeThatRestartedSinceTheLastRound) {
  Cluster cluster;
  ASSERT_OK(cluster.start());
  admin::Survey survey(cluster.console("west").env(), cluster.config(), "west");
  auto ask = [&] {
    std::optional<admin::Answers> answers;
    survey.ask({}, 1s, [&](admin::Answers all) { answers = std::move(all); });
    EXPECT_OK(cluster.await("the answers", [&] { return answers.has_value(); }));
    return answers.value();
  };
  ASSERT_TRUE(ask().nodes.contains("west-0"));
  cluster.machine("west-0").kill();
  cluster.hosts().start("west-0");
  cluster.run_for(100ms);
  EXPECT_TRUE(ask().nodes.contains("west-0"));
}

}  // namespace
}  // namespace tidemark::simulation
