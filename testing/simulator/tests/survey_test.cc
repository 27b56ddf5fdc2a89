#include "status/survey.h"

#include "simulator/cluster.h"
#include "simulator/expect.h"
#include "wire/members.h"

namespace tidemark::simulator {
namespace {

TEST(Survey, HearsANodeThatRestartedSinceTheLastRound) {
  Cluster cluster;
  ASSERT_OK(cluster.start());
  status::Survey survey(cluster.console("west").env(), cluster.config(), "west");
  auto ask = [&] {
    std::optional<status::Answers> answers;
    survey.ask({}, 1s, [&](status::Answers all) { answers = std::move(all); });
    EXPECT_OK(cluster.await("the answers", [&] { return answers.has_value(); }));
    return answers.value();
  };
  ASSERT_TRUE(ask().nodes.contains("west-0"));
  cluster.machine("west-0").kill();
  cluster.hosts().start("west-0");
  cluster.run_for(100ms);
  EXPECT_TRUE(ask().nodes.contains("west-0"));
}

TEST(Survey, ForgetsMembersThatTheSourceHasForgotten) {
  Cluster cluster;
  ASSERT_OK(cluster.start());
  status::Survey survey(cluster.console("east").env(), cluster.config(), "east");
  wire::SiteRecord remembered = wire::first_record("east");
  remembered.mutable_members()->set_version(100);
  survey.learn(remembered);
  std::optional<status::Answers> answers;
  survey.ask({}, 1s, [&](status::Answers all) { answers = std::move(all); });
  ASSERT_OK(cluster.await("the answers", [&] { return answers.has_value(); }));
  EXPECT_TRUE(wire::is_member(answers->highest, "s0"));
}

}  // namespace
}  // namespace tidemark::simulator
