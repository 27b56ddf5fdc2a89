// With failover.promote_after, the standby takes over unasked, and the sites never both answer.
#include <gmock/gmock.h>

#include "node/tests/witnessed_group.h"
#include "simulator/expect.h"
#include "wire/warrant.h"

namespace tidemark::node {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Nanos kAfter = 5s;

TEST(SelfPromotion, TheRollingDisasterEndsWithWritesAtTheOtherSiteAndAgainTheOtherWay) {
  WitnessedGroup group(kAfter);
  ASSERT_OK(group.start_and_settle());
  group.cut_link();
  const Nanos cut_at = group.machine("west-0").clock().wall();
  group.world.run_for(8s);
  group.cut_power("east");
  ASSERT_TRUE(group.answers("west", kAfter + 10s));
  const Nanos point = group.look("west").epoch.recovery_point_unix_ms() * 1ms;
  EXPECT_LT(point, cut_at);
  EXPECT_GT(point, cut_at - 1s);

  ASSERT_OK(group.rejoin_east());
  group.world.run_for(5s);
  group.cut_power("west");
  EXPECT_TRUE(group.answers("east", kAfter + 10s));
  EXPECT_THAT(group.turns, ElementsAre("east", "west", "east"));
}

TEST(SelfPromotion, ASiteOfOneNodeNeedsNoSecondConsent) {
  WitnessedGroup group(kAfter, {.east_nodes = 1, .west_nodes = 1, .shards = 1});
  ASSERT_OK(group.start_and_settle());
  group.cut_power("east");
  EXPECT_TRUE(group.answers("west", kAfter + 10s));
}

TEST(SelfPromotion, LosingTheLinkOrTheWitnessAloneChangesNothing) {
  WitnessedGroup group(kAfter);
  ASSERT_OK(group.start_and_settle());
  group.cut_link();
  group.world.run_for(30s);
  group.world.network().heal_all();
  group.world.run_for(5s);
  group.witness().faults().down = true;
  group.world.run_for(10s);
  group.machine("west-0").power_cut();
  group.world.run_for(20s);
  EXPECT_TRUE(group.answers("east"));
  EXPECT_THAT(group.turns, ElementsAre("east"));
  EXPECT_LT(group.longest_pause, 100ms);
}

TEST(SelfPromotion, ASourceThatLosesBothStopsFirstAndTakesTheNodesConsentAsProof) {
  WitnessedGroup group(kAfter);
  ASSERT_OK(group.start_and_settle());
  group.cut_link();
  group.cut_from_witness("east");
  ASSERT_TRUE(group.answers("west", kAfter + 10s));
  EXPECT_TRUE(group.host("east-0").node().status({}).fitness().witness().lacks_lease());
  group.heal_witness();
  group.world.run_for(5s);
  EXPECT_TRUE(group.host("east-0").node().record().deposed());
  EXPECT_THAT(group.turns, ElementsAre("east", "west"));
}

TEST(SelfPromotion, AnOperatorsPromotionOutwaitsALiveSource) {
  WitnessedGroup group(kAfter);
  ASSERT_OK(group.start_and_settle());
  group.cut_link();
  ASSERT_OK(group.promote());
  group.world.run_for(5s);
  EXPECT_THAT(group.turns, ElementsAre("east", "west"));
}

TEST(SelfPromotion, AStandbyNodeThatIsCutOffFromItsSiteGrantsNothing) {
  WitnessedGroup group(kAfter, {.west_nodes = 3});
  ASSERT_OK(group.start_and_settle());
  group.cut_from_witness("east");
  group.world.etcd("west").faults().unreachable_from.insert("west-0");
  for (const char* node : {"west-1", "west-2"}) {
    group.world.network().partition(node, "west-0");
    group.world.network().partition(node, "east");
  }
  ASSERT_TRUE(group.answers("west"));
  group.world.run_for(5s);
  EXPECT_THAT(group.turns, ElementsAre("east", "west"));
}

TEST(SelfPromotion, AnImageThatWasFarBehindAtTheLastRenewalIsLeftToAPerson) {
  WitnessedGroup group(kAfter);
  ASSERT_OK(group.start_and_settle());
  group.cut_link();
  group.world.run_for(40s);
  group.cut_power("east");
  EXPECT_FALSE(group.answers("west"));
  EXPECT_THAT(group.said_by_leader("west").bar(), HasSubstr("for over 30"));
  group.start_site("east");
  EXPECT_TRUE(group.answers("east", 15s));  // Nothing was refused.
}

TEST(SelfPromotion, TheWaitItselfDoesNotCountAsLag) {
  WitnessedGroup group(1min);
  ASSERT_OK(group.start_and_settle());
  group.cut_power("east");
  EXPECT_FALSE(group.answers("west", 59s));
  EXPECT_TRUE(group.answers("west", 11s));
}

TEST(SelfPromotion, AnOutageOfTheWitnessDuringTheWaitOnlyPutsItOff) {
  WitnessedGroup group(1min);
  ASSERT_OK(group.start_and_settle());
  group.cut_power("east");
  group.world.run_for(40s);
  group.witness().faults().down = true;
  group.world.run_for(10s);
  group.heal_witness();
  EXPECT_FALSE(group.answers("west", 59s));
  EXPECT_TRUE(group.answers("west", 11s));
}

TEST(SelfPromotion, ItOutlastsAReloadThatAddsAStandbyNode) {
  WitnessedGroup group(kAfter, {.east_nodes = 1, .west_nodes = 1, .shards = 1});
  ASSERT_OK(group.start_and_settle());
  group.cut_power("east");
  group.world.run_for(kAfter + 2s);
  simulator::add_node(group.file, "west", "west-1");
  group.start("west-1");
  ASSERT_OK(group.spread_from("west-0"));
  EXPECT_TRUE(group.answers("west"));
}

TEST(SelfPromotion, ItWaitsUntilEverySourceNodeHasTakenTheSetting) {
  WitnessedGroup group;
  ASSERT_OK(group.start_and_settle());
  group.cut_link();
  group.cut_from_witness("east");
  group.file.failover.promote_after = kAfter;
  ASSERT_OK(group.spread_from("west-0"));
  EXPECT_FALSE(group.answers("west"));
  EXPECT_THAT(group.said_by_leader("west").bar(), HasSubstr("only under a lease"));
}

TEST(SelfPromotion, AReloadAddsBothWithNoPause) {
  WitnessedGroup group;
  const auto members = std::exchange(group.file.witness, {});
  ASSERT_OK(group.start_and_settle());
  group.file.witness = members;
  group.file.failover.promote_after = kAfter;
  ASSERT_OK(group.reload());
  group.world.run_for(10s);
  EXPECT_LT(group.longest_pause, 100ms);
  group.cut_power("east");
  EXPECT_TRUE(group.answers("west", kAfter + 10s));
}

TEST(SelfPromotion, AStandbyThatMissesTheUnsettingDoesNotPromoteItself) {
  WitnessedGroup group(kAfter);
  ASSERT_OK(group.start_and_settle());
  for (const std::string& node : group.file.nodes_of("west")) {
    group.world.network().partition(node, "east");
    group.world.network().partition(node, "console");
  }
  group.file.failover.promote_after.reset();
  ASSERT_OK(group.reload());
  group.cut_from_witness("east");
  EXPECT_FALSE(group.answers("west"));
  EXPECT_TRUE(group.answers("east"));
}

TEST(SelfPromotion, ASourceThatHasLostBothForGoodServesAgainOnlyByTheOption) {
  WitnessedGroup group(kAfter);
  ASSERT_OK(group.start_and_settle());
  group.cut_power("west");
  group.world.etcd("west").faults().down = true;
  group.witness().faults().down = true;
  group.file.failover.promote_after.reset();
  EXPECT_THAT(refusal_in(group.reload()), HasSubstr("--without-witness"));
  EXPECT_FALSE(group.answers("east", 5s));
  ASSERT_OK(group.reload({.without_witness = true}));
  EXPECT_TRUE(group.answers("east", 1s));
}

TEST(SelfPromotion, ASitePromotedWithoutTheWitnessNeedsNoLease) {
  WitnessedGroup group(kAfter);
  ASSERT_OK(group.start_and_settle());
  group.cut_power("east");
  group.witness().faults().down = true;
  EXPECT_FALSE(group.answers("west"));
  ASSERT_OK(group.promote({.site = "west", .without_witness = true}));
  group.world.run_for(10s);
  EXPECT_TRUE(group.answers("west", 1s));
}

witness::Tenure tenure_in(fake::Etcd& etcd, const char* key) {
  return *wire::unpack<witness::Tenure>(etcd.get(key).value);
}

TEST(SelfPromotion, APromotionThatSleptWhileItsRefusalWasLiftedGivesUp) {
  WitnessedGroup group(1min);  // Or else the standby would finish it.
  ASSERT_OK(group.start_and_settle());
  group.cut_link();
  group.world.after(2s, [&] { group.world.machine("console").pause(); });
  group.world.after(30s, [&] { group.world.machine("console").resume(); });
  EXPECT_THAT(refusal_in(group.promote()), HasSubstr("a lease again"));
  group.world.run_for(15s);
  EXPECT_TRUE(group.answers("east"));
  EXPECT_THAT(group.turns, ElementsAre("east"));
}

TEST(SelfPromotion, TheSourceServesAgainAfterAPromotionThatWasOnlyAnnounced) {
  WitnessedGroup group(1min);
  ASSERT_OK(group.start_and_settle());
  {
    const admin::Promotion promotion(group.desk().env(), group.file, {.site = "west"},
                                     {[](const auto&) { return true; }, [](const auto&) {}});
    ASSERT_TRUE(group.world.run_until([&] {
      return tenure_in(group.witness(), witness::kWitnessKey).announced_until_cut() != 0;
    }));
  }
  EXPECT_TRUE(group.answers("east"));
  EXPECT_THAT(group.turns, ElementsAre("east"));
}

TEST(SelfPromotion, OneNodesKeyBeginsNoEpoch) {
  WitnessedGroup group(kAfter);
  ASSERT_OK(group.start_and_settle());
  const env::Env intruder = group.machine("west-0").env();
  wire::Epoch epoch;
  epoch.set_number(2);
  epoch.set_source_site("west");
  *epoch.mutable_parent_cut() = group.host("west-0").node().record().committed();
  std::vector<admin::proto::Request> orders(3);
  orders[0].set_freeze(true);
  *orders[1].mutable_propose()->mutable_epoch() = epoch;
  for (int twice = 0; twice < 2; ++twice)
    epoch.add_consents(*wire::consent_to(intruder.network, epoch));
  *orders[2].mutable_enter() = epoch;
  group.cut_link();
  group.world.run_for(2 * kAfter);
  admin::Survey survey(intruder, {"west-1"}, wire::SiteRecord{});
  for (const admin::proto::Request& order : orders) {
    const auto answers =
        group.desk().await<admin::Answers>([&](auto done) { survey.ask(order, 1s, done); });
    EXPECT_THAT(answers.nodes.at("west-1").refusal(), HasSubstr("only an operator"));
  }
}

TEST(SelfPromotion, AHundredHostsWriteToAFarWitnessAboutOnceASecond) {
  WitnessedGroup group(kAfter,
                       {.east_nodes = 100, .west_nodes = 4, .shards = 100, .cut_period = 250ms});
  group.witness().faults().latency = {20ms, 25ms};
  ASSERT_OK(group.start_and_settle());
  group.world.run_for(10s);
  ASSERT_EQ(group.said_by_leader("west").bar(), "");
  const auto before = tenure_in(group.witness(), witness::kWitnessKey).mark().writes();
  group.world.run_for(5s);
  EXPECT_LE(tenure_in(group.witness(), witness::kWitnessKey).mark().writes() - before, 10);
  group.cut_power("east");
  EXPECT_TRUE(group.answers("west", kAfter + 10s));
}

}  // namespace
}  // namespace tidemark::node
