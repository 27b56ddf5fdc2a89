// A site whose elected leader, n0, is on a slow machine and has handed the cuts to a deputy.
#include <gmock/gmock.h>

#include "cut/protocol.h"
#include "cut/tests/site.h"

namespace tidemark::cut {
namespace {

class Deputy : public testing::Test {
 protected:
  void SetUp() override {
    site.slow_down(/*leader_slowness=*/3);
    site.start_load({.mean_gap = 300us});
    site.world.run_for(4s);
    for (Site::Node& node : site.nodes) {
      if (node.options.node == "n0") continue;
      (node.options.node == site.nodes[0].cuts->stats().leader ? deputy : other) = &node;
    }
    ASSERT_NE(deputy, nullptr);
  }
  void TearDown() override { site.expect_right(); }

  void expect_cuts_led_by(const std::string& leader) {
    EXPECT_GE(site.whole_cuts_during(1s), 5);
    for (const Site::Node& node : site.nodes) EXPECT_EQ(node.cuts->stats().leader, leader);
    EXPECT_LE(site.longest_hold, 2ms);
  }

  Site site{6};
  Site::Node* deputy = nullptr;
  Site::Node* other = nullptr;
};

TEST_F(Deputy, IsFoundByANodeThatStartsAgain) {
  site.restart(*other);
  other->cuts->set_leader("n0");
  expect_cuts_led_by(deputy->options.node);
}

TEST_F(Deputy, GivesTheCutsBackWhenItDies) {
  site.world.run_for(15s);  // The elected node has completed no cut for so long.
  deputy->machine.power_cut();
  site.world.run_for(2100ms);
  site.restart(*deputy);
  deputy->cuts->set_leader("n0");
  expect_cuts_led_by("n0");
  for (const Site::Node& node : site.nodes) EXPECT_EQ(node.cuts->stats().long_holds, 0);
}

TEST_F(Deputy, GivesThemBackWhenOneNodeCannotReachIt) {
  site.world.network().partition(deputy->options.node, other->options.node);
  site.world.run_for(2100ms);
  expect_cuts_led_by("n0");
}

TEST_F(Deputy, GivesThemBackWhenTheElectedNodeStartsAgain) {
  site.restart(site.nodes[0]);
  site.set_leader("n0");
  expect_cuts_led_by("n0");
}

TEST_F(Deputy, EndsWithTheElectedNodesSpell) {
  site.set_leader(other->options.node);
  expect_cuts_led_by(other->options.node);
}

TEST_F(Deputy, NamesTheShardThatBlocksCuts) {
  other->machine.kill();
  site.world.run_for(1500ms);
  EXPECT_THAT(deputy->cuts->stats().blocking_shards, testing::ElementsAre(other->shard));
  EXPECT_THAT(site.nodes[0].cuts->stats().blocking_shards, testing::IsEmpty());
}

TEST(Trials, GrowRareAndMoveNothingWhereAllMachinesAreAlike) {
  Site site(6);
  site.world.network().inside_sites().delay = {600us, 900us};
  int dials = 0;
  site.world.network().tap([&](const sim::Network::Route& route, const env::Message& message) {
    if (!route.is_reply && parse_to_leader(message.head)->hello().is_trial()) ++dials;
  });
  site.world.run_for(10min);
  EXPECT_THAT(dials / 6, testing::AllOf(testing::Ge(1), testing::Le(6)));
  EXPECT_EQ(site.history.reports.front().cut.id.term, site.history.reports.back().cut.id.term);
  site.world.network().tap([](const auto&, const auto&) {});
}

}  // namespace
}  // namespace tidemark::cut
