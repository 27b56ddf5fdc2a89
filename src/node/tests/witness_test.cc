// What a witness does for a group that only an operator promotes.
#include <gmock/gmock.h>

#include "node/tests/witnessed_group.h"
#include "simulator/expect.h"

namespace tidemark::node {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(Witness, ASourceThatWasDownStartsOnItsWord) {
  WitnessedGroup group;
  ASSERT_OK(group.start_and_settle());
  group.cut_power("west");
  group.cut_power("east");
  group.start_site("east");
  EXPECT_TRUE(group.answers("east", 15s));
}

TEST(Witness, ItFencesACutOffSourceWithinFiveSeconds) {
  WitnessedGroup group;
  ASSERT_OK(group.start_and_settle());
  group.cut_link();
  const Nanos began_at = group.world.now();
  ASSERT_OK(group.promote());
  group.world.run_for(began_at + 5s - group.world.now());
  for (const std::string& node : group.file.nodes_of("east")) {
    EXPECT_TRUE(group.host(node).node().record().deposed());
  }
  EXPECT_FALSE(group.answers("east"));
}

TEST(Witness, ADeposedSourceThatStartsHearsOfItThere) {
  WitnessedGroup group;
  ASSERT_OK(group.start_and_settle());
  group.cut_link();
  group.cut_power("east");
  ASSERT_OK(group.promote());
  group.cut_power("west");
  group.start_site("east");
  EXPECT_FALSE(group.answers("east"));
  EXPECT_TRUE(group.host("east-0").node().record().deposed());
}

TEST(Witness, NoWriteWaitsForItOrForTheLink) {
  WitnessedGroup group;
  ASSERT_OK(group.start_and_settle());
  group.witness().faults().down = true;
  group.cut_link();
  group.world.run_for(20s);
  EXPECT_TRUE(group.answers("east"));
  EXPECT_LT(group.longest_pause, 100ms);
}

TEST(Witness, ItVouchesForNobodyOnceAPromotionMayHaveBeenDecided) {
  WitnessedGroup group;
  ASSERT_OK(group.start_and_settle());
  group.cut_link();
  group.cut_power("east");
  group.world.etcd("west").on_write([&](const std::string& key, const env::Entry& entry) {
    if (key == site::kRecordKey && wire::parse_record(entry.value)->epoch().number() == 2) {
      group.witness().faults().down = true;
    }
  });
  ASSERT_OK(group.promote());
  group.cut_power("west");
  group.world.run_for(1s);
  group.heal_witness();
  group.start_site("east");
  EXPECT_FALSE(group.answers("east"));
  EXPECT_THAT(group.said_by_leader("east").doubt(), HasSubstr("a promotion"));
}

TEST(Witness, PromotingWithoutItNeedsTheOptionAndItIsToldWhenItReturns) {
  WitnessedGroup group;
  ASSERT_OK(group.start_and_settle());
  group.cut_link();
  group.cut_power("east");
  group.witness().faults().down = true;
  EXPECT_THAT(refusal_in(group.promote()), HasSubstr("--without-witness"));
  EXPECT_EQ(group.look("west").role, wire::Role::kStandby);
  ASSERT_OK(group.promote({.site = "west", .without_witness = true}));
  group.start_site("east");
  group.world.run_for(10s);
  group.heal_witness();
  group.cut_from_witness("west");  // The old source gets there first.
  EXPECT_FALSE(group.answers("east", 2500ms));
  group.heal_witness();
  EXPECT_FALSE(group.answers("east"));
  EXPECT_TRUE(group.host("east-0").node().record().deposed());
}

// The promoted site is gone again, so it cannot mend the witness.
bool starts_after(WitnessedGroup& group, const std::function<void()>& mishap) {
  group.cut_link();
  group.cut_power("east");
  EXPECT_OK(group.promote());
  group.cut_power("west");
  group.world.run_for(1s);
  mishap();
  group.start_site("east");
  return group.answers("east");
}

TEST(Witness, AnEmptyOneIsNoEvidence) {
  WitnessedGroup group;
  ASSERT_OK(group.start_and_settle());
  EXPECT_FALSE(starts_after(group, [&] { group.witness().wipe(); }));
}

TEST(Witness, ARestoredOneIsNoEvidence) {
  WitnessedGroup group;
  ASSERT_OK(group.start_and_settle());
  const auto backup = group.witness().snapshot();
  group.world.run_for(3s);
  EXPECT_FALSE(starts_after(group, [&] { group.witness().roll_back(backup); }));
}

TEST(Witness, OneOfAnotherAuthorityIsNoEvidence) {
  WitnessedGroup group;
  ASSERT_OK(group.start_and_settle());
  auto foreign = *wire::unpack<witness::Tenure>(group.witness().get(witness::kWitnessKey).value);
  foreign.mutable_mark()->set_founding(foreign.mark().founding() + 1);
  foreign.set_charter("a stranger's signature");
  EXPECT_FALSE(starts_after(
      group, [&] { group.witness().put(witness::kWitnessKey, foreign.SerializeAsString()); }));
}

TEST(Witness, AnEmptiedOneCountsAgainOnlyOnceTheStandbyCommits) {
  WitnessedGroup group;
  ASSERT_OK(group.start_and_settle());
  group.cut_link();
  group.world.run_for(1s);
  group.witness().wipe();
  group.world.run_for(10s);
  EXPECT_THAT(group.said_by_leader("east").doubt(), HasSubstr("once the standby commits"));
  group.world.network().heal_all();
  group.world.run_for(10s);
  EXPECT_EQ(group.said_by_leader("east").doubt(), "");
}

TEST(Witness, ASwitchoverStopsNoWriteWithoutItAndTellsIt) {
  WitnessedGroup group;
  ASSERT_OK(group.start_and_settle());
  group.witness().faults().down = true;
  EXPECT_THAT(refusal_in(group.switch_over("west")), HasSubstr("--without-witness"));
  EXPECT_TRUE(group.answers("east", 100ms));
  group.heal_witness();
  ASSERT_OK(group.switch_over("west"));
  group.cut_power("east");
  group.cut_power("west");
  group.start_site("west");
  EXPECT_TRUE(group.answers("west"));
}

TEST(Witness, OneThatIsAddedAgainCountsOnlyOnceTheStandbyKnowsOfIt) {
  WitnessedGroup group;
  ASSERT_OK(group.start_and_settle());
  const auto members = std::exchange(group.file.witness, {});
  ASSERT_OK(group.reload());
  group.cut_power("west");
  group.file.witness = members;
  group.witness().faults().down = true;
  EXPECT_THAT(refusal_in(group.reload()), HasSubstr("the new witness does not answer"));
  group.heal_witness();
  ASSERT_OK(group.reload());
  group.cut_power("east");
  group.start_site("east");
  EXPECT_FALSE(group.answers("east"));
  group.start_site("west");
  EXPECT_TRUE(group.answers("east"));
  group.world.run_for(10s);
  EXPECT_EQ(group.said_by_leader("east").doubt(), "");
}

}  // namespace
}  // namespace tidemark::node
