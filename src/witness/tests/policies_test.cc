#include <gmock/gmock.h>

#include "witness/probation.h"
#include "witness/renewal.h"
#include "witness/stillness.h"

namespace tidemark::witness {
namespace {

using testing::ElementsAre;

wire::Epoch epoch_of(std::uint64_t number) {
  wire::Epoch epoch;
  epoch.set_number(number);
  return epoch;
}

Tenure founded_in(std::uint64_t number) {
  Tenure tenure = raised_to({}, epoch_of(number));
  tenure.set_charter("signed");
  return tenure;
}

TEST(Tenure, VouchesOnlyForItsOwnEpochAndOnlyOnceFounded) {
  EXPECT_EQ(doubt_of(founded_in(2), epoch_of(2)), "");
  EXPECT_NE(doubt_of(founded_in(2), epoch_of(1)), "");
  EXPECT_NE(doubt_of(founded_in(2), epoch_of(3)), "");
  EXPECT_NE(doubt_of(raised_to({}, epoch_of(2)), epoch_of(2)), "");
}

TEST(Tenure, AnAnnouncementStandsUntilItsCutIsCommittedOrTheEpochEnds) {
  Tenure tenure = founded_in(1);
  tenure.set_announced_until_cut(7);
  tenure.add_bound("a");
  EXPECT_NE(doubt_of(after_commit(tenure, 6), epoch_of(1)), "");
  EXPECT_EQ(doubt_of(after_commit(tenure, 7), epoch_of(1)), "");
  EXPECT_EQ(doubt_of(raised_to(tenure, epoch_of(2)), epoch_of(2)), "");
  EXPECT_THAT(unbound_of(tenure, {"a", "b"}), ElementsAre("b"));
  EXPECT_THAT(unbound_of(raised_to(tenure, epoch_of(2)), {"a"}), ElementsAre("a"));
}

TEST(Renewal, RidesOnlyOnARecentWriteOfAnother) {
  Renewal renewal;
  Tenure tenure = renewal.renew(founded_in(1), {0s, true});
  EXPECT_EQ(tenure.renewals(), 1);
  renewal.note(tenure, 0s);
  tenure.set_renewals(2);
  EXPECT_EQ(renewal.renew(tenure, {1s, true}).renewals(), 2);
  tenure.set_renewals(3);
  EXPECT_EQ(renewal.renew(tenure, {9s, true}).renewals(), 4);
  EXPECT_EQ(renewal.renew(tenure, {20s, false}).renewals(), 3);
}

TEST(Renewal, EnrolsNoNodeWhoseConfigIsADraftOrAboutToBeReplaced) {
  Tenure tenure = founded_in(1);
  const Renewal::Request request{.bound = {{"a", 0}, {"b", 1}, {"c", 2}}};
  EXPECT_THAT(Renewal().renew(tenure, request).bound(), ElementsAre("b", "c"));
  tenure.set_least_config(2);
  EXPECT_THAT(Renewal().renew(tenure, request).bound(), ElementsAre("c"));
}

TEST(Probation, BeginsAgainAfterAGapAndEndsWhenAPeerRenews) {
  Probation probation;
  Tenure tenure = founded_in(1);
  for (Nanos now = 0s; now <= 5s; now += 1s) {
    probation.note(tenure, now, now);
    EXPECT_EQ(probation.is_over(), now == 5s);
  }
  tenure.set_renewals(1);
  probation.note(tenure, 10s, 10s);
  EXPECT_FALSE(probation.is_over());
  tenure.set_renewals(2);
  probation.note(tenure, 11s, 11s);
  EXPECT_TRUE(probation.is_over());
}

TEST(Stillness, CountsNoTimeThatWasNotWatched) {
  Stillness stillness;
  stillness.note(5, 1s);
  stillness.note(5, 3s);
  EXPECT_EQ(stillness.since(4s), 1s);
  EXPECT_EQ(stillness.since(9s), 9s);
  stillness.note(5, 10s);
  EXPECT_EQ(stillness.since(11s), 10s);
  EXPECT_EQ(stillness.moved_at(), Nanos::min());
}

}  // namespace
}  // namespace tidemark::witness
