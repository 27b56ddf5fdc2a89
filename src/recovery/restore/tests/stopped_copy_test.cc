// A copy that has stopped still answers, but says nothing of the image on its disk.
#include <gmock/gmock.h>

#include "restore/plan.h"

namespace tidemark::restore {
namespace {

using history::proto::State;
using testing::HasSubstr;

class StoppedCopy : public testing::Test {
 protected:
  void SetUp() override {
    config.shards["s"] = {.name = "s", .volumes = {{"v", kMiB, "v"}}};
    lost.node = "east-0";
    lost.standing.set_phase(Standing::LOST);
    lost.last_cut = 5;
  }
  static State with_image(std::uint64_t cut) {
    State state;
    state.set_is_standby(true);
    state.mutable_image_cut()->set_number(cut);
    (*state.mutable_whole_sizes())["v"] = kMiB;
    return state;
  }
  std::string copy_or_refusal(bool without_standby = false) {
    const auto plan = make_plan(config, {{"s", lost}}, without_standby);
    return plan ? plan->shards.front().copy : plan.error().message;
  }

  config::Config config;
  ShardFacts lost;
};

TEST_F(StoppedCopy, MayHaveALaterImageThanOneThatIsBehind) {
  lost.copies = {{"west-0", State{}}, {"west-1", with_image(5)}};
  EXPECT_THAT(copy_or_refusal(), HasSubstr("west-0 is stopped or starting"));
  lost.copies["west-1"]->set_is_in_step(true);
  EXPECT_EQ(copy_or_refusal(), "west-1");
}

TEST_F(StoppedCopy, HasALaterImageThanOneThatLacksTheShardsLastCut) {
  lost.copies = {{"west-0", State{}}, {"west-1", with_image(5)}};
  lost.copies["west-1"]->mutable_whole()->mutable_cut()->set_number(5);
  EXPECT_EQ(copy_or_refusal(), "west-1");
  lost.last_cut = 6;
  EXPECT_THAT(copy_or_refusal(), HasSubstr("west-0 is stopped or starting"));
}

TEST_F(StoppedCopy, MayHaveALaterImageThanOneThatIsInStepWithAnOldRecord) {
  lost.copies = {{"west-0", State{}}, {"west-1", with_image(5)}};
  lost.copies["west-1"]->set_is_in_step(true);
  lost.last_cut.reset();
  EXPECT_THAT(copy_or_refusal(), HasSubstr("west-0 is stopped or starting"));
}

TEST_F(StoppedCopy, MayHaveALaterImageThanTheSecondCopy) {
  lost.copies = {{"west-0", State{}}};
  lost.second_copies = {{"east-1", with_image(5)}};
  EXPECT_THAT(copy_or_refusal(), HasSubstr("--without-standby"));
  EXPECT_EQ(copy_or_refusal(true), "east-1");
}

TEST_F(StoppedCopy, MayBeLaterThanASecondCopyThatIsLaterThanItsPartner) {
  lost.copies = {{"west-0", State{}}, {"west-1", with_image(3)}};
  lost.second_copies = {{"east-1", with_image(4)}};
  lost.second_copies["east-1"]->set_is_in_step(true);
  lost.second_copies["east-1"]->mutable_image_source()->set_lsn(40);
  EXPECT_THAT(copy_or_refusal(), HasSubstr("west-0 is stopped or starting"));
  lost.last_cut = 3;
  EXPECT_EQ(copy_or_refusal(), "east-1");
}

TEST_F(StoppedCopy, NorDoesOneThatRunsSayAnythingOfAnotherEpochsJournal) {
  lost.standing.set_epoch(3);
  lost.copies = {{"west-0", with_image(5)}};
  lost.copies["west-0"]->set_is_in_step(true);
  (*lost.copies["west-0"]->mutable_received_lsns())[2] = 900;
  EXPECT_EQ(make_plan(config, {{"s", lost}})->shards.front().received, Lsn{});
  (*lost.copies["west-0"]->mutable_received_lsns())[3] = 70;
  EXPECT_EQ(make_plan(config, {{"s", lost}})->shards.front().received, Lsn{70});
}

TEST_F(StoppedCopy, OfAPartnerWithNoSecondCopyCanBeGivenUp) {
  config.shards["p"] = {.name = "p", .volumes = {{"w", kMiB, "v"}}};
  lost.copies = {{"west-0", fail("no answer")}};
  lost.second_copies = {{"east-1", with_image(5)}};
  ShardFacts partner{.node = "east-1", .copies = lost.copies};
  partner.standing.set_phase(Standing::SERVING);
  const auto plan = make_plan(config, {{"s", lost}, {"p", partner}}, true);
  ASSERT_TRUE(plan) << plan.error().message;
  EXPECT_THAT(plan->shards.front().withheld, testing::ElementsAre("v"));
  partner.second_copies = {{"east-0", fail("no answer")}};
  EXPECT_FALSE(make_plan(config, {{"s", lost}, {"p", partner}}, true));
}

}  // namespace
}  // namespace tidemark::restore
