#include "ship/recent_changes.h"

#include <gtest/gtest.h>

#include "ship/resume.h"
#include "store/run_ends.h"

namespace tidemark::ship {
namespace {

proto::Progress at(std::uint64_t incarnation, std::uint64_t lsn) {
  proto::Progress progress;
  *progress.mutable_exact() = to_wire({incarnation, Lsn{lsn}});
  return progress;
}

proto::Progress with_newest(proto::Progress progress, const proto::Progress& newest) {
  *progress.mutable_newest() = newest.exact();
  return progress;
}

RecentChanges through_two_runs() {
  RecentChanges changes(at(1, 100));
  for (const proto::Progress& after : {at(1, 200), at(2, 300), at(2, 400)}) changes.add({}, after);
  return changes;
}

TEST(RecentChanges, HavePassedOnlyPositionsOfTheirOwnHistory) {
  const RecentChanges changes = through_two_runs();
  for (const proto::Progress& passed : {at(1, 50), at(1, 200), at(2, 250), at(2, 400)}) {
    EXPECT_TRUE(changes.has_passed(passed)) << passed.ShortDebugString();
  }
  for (const proto::Progress& other : {at(1, 300), at(3, 300), at(2, 401), proto::Progress{}}) {
    EXPECT_FALSE(changes.has_passed(other)) << other.ShortDebugString();
  }
}

TEST(RecentChanges, HaveNotPassedACopyWithSomeContentOfAnotherHistory) {
  const RecentChanges changes = through_two_runs();
  EXPECT_TRUE(changes.has_passed(with_newest(at(1, 200), at(2, 300))));
  EXPECT_FALSE(changes.has_passed(with_newest(at(1, 200), at(1, 300))));
}

TEST(RecentChanges, KnowNoRunFromBeforeAComparison) {
  RecentChanges changes = through_two_runs();
  proto::Progress compared = at(3, 500);
  compared.set_round(1);
  changes.add({}, compared);
  changes.add({}, at(3, 500));
  EXPECT_FALSE(changes.has_passed(at(2, 400)));
  EXPECT_TRUE(changes.has_passed(at(3, 500)));
}

TEST(AnHeirsList, ReachesBackAsFarAsItsOwnersRuns) {
  std::optional changes = through_two_runs();
  const auto runs = inherit_runs({{2, Lsn{260}}, {1, Lsn{250}}, {}}, changes, {2, Lsn{400}});
  EXPECT_EQ(changes->known_from(), Lsn{100});
  EXPECT_FALSE(store::rules_out(runs, {1, Lsn{250}}));
}

TEST(AnHeirsList, CoversNoPositionThatItCannotCheck) {
  std::optional changes = through_two_runs();
  const auto runs = inherit_runs({{1, Lsn{150}}, {}}, changes, {2, Lsn{400}});
  EXPECT_FALSE(changes->since(Lsn{250}));
  EXPECT_TRUE(changes->since(Lsn{300}));
  EXPECT_FALSE(store::rules_out(runs, {2, Lsn{300}}));
  EXPECT_TRUE(store::rules_out(runs, {1, Lsn{300}}));
}

}  // namespace
}  // namespace tidemark::ship
