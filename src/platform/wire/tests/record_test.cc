#include "wire/record.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "wire/pack.h"

namespace tidemark::wire {
namespace {

SiteRecord committed_at(std::uint64_t number, std::uint64_t floor) {
  SiteRecord record = first_record("east");
  *record.mutable_committed() = name_of({{Term{1}, 1ms * number}, number});
  record.set_floor(floor);
  return record;
}

Epoch promotion_of_west() {
  Epoch epoch;
  epoch.set_number(2);
  epoch.set_source_site("west");
  return epoch;
}

TEST(SiteRecord, AnEtcdThatWentBackwardsLowersNeitherCutNorFloor) {
  SiteRecord record = committed_at(120, 0);
  EXPECT_TRUE(raise(record, committed_at(100, 130)));
  EXPECT_EQ(record.committed().number(), 120);
  EXPECT_EQ(lowest_live_number(record), 130);
  EXPECT_FALSE(raise(record, committed_at(110, 111)));
}

TEST(SiteRecord, NoCommitFollowsAPromotion) {
  SiteRecord record = record_entering(promotion_of_west(), "west");
  EXPECT_FALSE(raise(record, committed_at(999, 0)));
  EXPECT_EQ(role_of(record, "west"), Role::kSource);
}

TEST(SiteRecord, LateNewsOfThePromotionDoesNotDeposeARejoinedSite) {
  const SiteRecord deposed = record_entering(promotion_of_west(), "east");
  EXPECT_EQ(role_of(deposed, "east"), Role::kDeposed);
  SiteRecord rejoined = deposed;
  rejoined.set_deposed(false);
  EXPECT_FALSE(raise(rejoined, deposed));
  EXPECT_EQ(role_of(rejoined, "east"), Role::kStandby);
}

TEST(SiteRecord, AnUnknownFormatIsRefusedByName) {
  SiteRecord record = first_record("east");
  record.set_format(7);
  EXPECT_THAT(parse_record(record.SerializeAsString()).error().message,
              testing::HasSubstr("format 7"));
}

}  // namespace
}  // namespace tidemark::wire
