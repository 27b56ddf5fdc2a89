#include "history/endings.h"

#include <gtest/gtest.h>

namespace tidemark::history {
namespace {

proto::Endings deletions(std::uint64_t first, std::uint64_t count, std::int64_t age_ms) {
  proto::Endings endings;
  for (std::uint64_t id = first; id < first + count; ++id) {
    proto::Endings::Snapshot& one = *endings.add_snapshots();
    one.set_id(id);
    one.set_serial(id);
    one.set_age_ms(age_ms);
    one.set_is_deleted(true);
  }
  return endings;
}

TEST(Endings, TwoFullRecordsAgreeAfterOneExchangeAndKeepTheLatest) {
  Endings one;
  Endings other;
  one.merge(deletions(1, 7000, 1));
  other.merge(deletions(5000, 7000, 1));
  one.merge(other.all());
  other.merge(one.all());
  EXPECT_EQ(one.hash(), other.hash());
  EXPECT_FALSE(one.merge(other.all()));
  EXPECT_FALSE(one.of(1).is_deleted());
  EXPECT_TRUE(one.of(11999).is_deleted());
}

TEST(Endings, DeletionsOfOtherShardsSnapshotsDisplaceNoneOfItsOwn) {
  Endings endings;
  endings.merge(deletions(1, 1, 1));
  endings.merge(deletions(2, 20000, 0));
  EXPECT_TRUE(endings.of(1).is_deleted());
}

}  // namespace
}  // namespace tidemark::history
