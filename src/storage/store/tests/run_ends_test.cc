#include "store/run_ends.h"

#include <gtest/gtest.h>

namespace tidemark::store {
namespace {

pb::Superblock with_three_runs() {
  pb::Superblock superblock;
  for (const std::uint64_t run : {1, 2, 3}) {
    superblock.mutable_lineage()->add_incarnations(run);
    superblock.mutable_lineage()->add_first_lsns((run - 1) * 100);
  }
  return superblock;
}

TEST(RunEnds, RuleOutAnotherRunsPositionAndTheFuture) {
  const auto ends = run_ends_of(with_three_runs(), Lsn{250});
  EXPECT_FALSE(rules_out(ends, {1, Lsn{100}}));
  EXPECT_TRUE(rules_out(ends, {1, Lsn{101}}));
  EXPECT_TRUE(rules_out(ends, {2, Lsn{100}}));
  EXPECT_FALSE(rules_out(ends, {3, Lsn{250}}));
  EXPECT_TRUE(rules_out(ends, {3, Lsn{251}}));
  EXPECT_FALSE(rules_out({}, {3, Lsn{251}}));
}

TEST(RunEnds, SayNothingOfWhatAGraftTookUnchecked) {
  pb::Superblock superblock = with_three_runs();
  superblock.set_grafted_at(200);
  EXPECT_FALSE(rules_out(run_ends_of(superblock, Lsn{250}), {9, Lsn{200}}));
  superblock.set_unchecked_until(150);
  EXPECT_FALSE(rules_out(run_ends_of(superblock, Lsn{250}), {9, Lsn{150}}));
  EXPECT_TRUE(rules_out(run_ends_of(superblock, Lsn{250}), {9, Lsn{151}}));
}

TEST(RunEnds, ANextRunEndsTheLastAtItsPlaceAndKeepsTheEarlierOnes) {
  const std::vector<Position> known{{5, Lsn{300}}, {3, Lsn{100}}, {0, Lsn{0}}};
  const auto ends = with_next_run(known, {5, Lsn{400}}, {7, Lsn{500}});
  EXPECT_TRUE(lead_up_to(ends, {7, Lsn{900}}));
  EXPECT_FALSE(rules_out(ends, {5, Lsn{400}}));
  EXPECT_TRUE(rules_out(ends, {5, Lsn{401}}));
  EXPECT_TRUE(rules_out(ends, {5, Lsn{100}}));
  EXPECT_EQ(with_next_run(ends, {5, Lsn{400}}, {7, Lsn{600}}).size(), ends.size());
  const auto anew = with_next_run({}, {5, Lsn{400}}, {7, Lsn{500}});
  EXPECT_TRUE(rules_out(anew, {5, Lsn{401}}));
  EXPECT_FALSE(rules_out(anew, {3, Lsn{100}}));
}

}  // namespace
}  // namespace tidemark::store
