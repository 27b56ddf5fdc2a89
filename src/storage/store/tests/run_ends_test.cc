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

}  // namespace
}  // namespace tidemark::store
