#include "notes/judge.h"

#include <gtest/gtest.h>

namespace tidemark::notes {
namespace {

using enum Word;
using enum Disk::Past;

Statements two(Word first, Word second) { return {{"first", first}, {"second", second}}; }
Ruling lost(const std::string& who) { return {.verdict = Verdict::kLost, .who_knows = who}; }
Ruling wait(Awaited awaited) { return {Verdict::kWait, awaited}; }

TEST(Judge, FollowsTheTable) {
  using enum Awaited;
  const Ruling serve;
  const Statements hold = two(kHolds, kHolds);
  const Statements blank = two(kNothing, kNothing);
  const Statements silent = two(kSilent, kUnreachable);
  const struct {
    const char* what;
    Disk disk;
    Word etcd;
    Statements peers;
    Statements copies;
    Nanos waited;
    Ruling ruling;
  } rows[] = {
      {"a restart", {}, kHolds, hold, hold, 0s, serve},
      {"a new group", {}, kNothing, blank, blank, 0s, {.is_new = true}},
      {"etcd knows better", {}, kLacks, silent, silent, 0s, lost("etcd")},
      {"a peer knows better", {}, kSilent, two(kHolds, kLacks), hold, 0s, lost("second")},
      {"a site from a snapshot",
       {.is_home = true},
       kHolds,
       hold,
       two(kHolds, kLacks),
       0s,
       {.verdict = Verdict::kLost, .who_knows = "the standby", .lacks_what_standby_has = true}},
      {"the mirrors may yet give that back", {}, kHolds, hold, two(kLacks, kLacks), 0s, serve},
      {"a peer is slow", {}, kHolds, two(kHolds, kSilent), hold, 299ms, wait(kPeers)},
      {"a peer is dead", {}, kHolds, two(kHolds, kSilent), hold, 300ms, serve},
      {"etcd is down", {}, kUnreachable, hold, hold, 1h, wait(kEtcd)},
      {"the link is slow", {}, kHolds, hold, silent, 4999ms, wait(kStandby)},
      {"the link is down", {}, kHolds, hold, silent, 5s, serve},
      {"a promotion that etcd forgot",
       {.is_of_a_confirmed_promotion = true},
       kNothing,
       blank,
       silent,
       5s,
       serve},
      {"but a peer may know better",
       {.is_of_a_confirmed_promotion = true},
       kNothing,
       two(kNothing, kSilent),
       silent,
       1h,
       wait(kAnyoneWhoKnowsIt)},
      {"a copy is slow", {}, kHolds, hold, two(kHolds, kSilent), 999ms, wait(kStandby)},
      {"a copy is dead", {}, kHolds, hold, two(kHolds, kSilent), 1s, serve},
      {"an empty copy says nothing", {}, kHolds, hold, two(kNothing, kSilent), 4s, wait(kStandby)},
      {"nor does it vouch", {}, kNothing, {}, two(kNothing, kSilent), 1h, wait(kAnyoneWhoKnowsIt)},
      {"a switchover is called off", {.has_run_all_along = true}, kHolds, hold, silent, 0s, serve},
      {"etcd is new", {}, kNothing, blank, hold, 0s, serve},
      {"etcd is new, with no link", {}, kNothing, two(kHolds, kNothing), silent, 5s, serve},
      {"and a peer is dead",
       {},
       kNothing,
       two(kHolds, kSilent),
       silent,
       1h,
       wait(kAnyoneWhoKnowsIt)},
      {"nobody knows it", {}, kNothing, blank, silent, 1h, wait(kAnyoneWhoKnowsIt)},
      {"it is being added", {.is_newcomer = true}, kNothing, blank, silent, 5s, serve},
      {"the operator vouches", {.has_operators_word = true}, kNothing, {}, silent, 5s, serve},
      {"but overrules nobody", {.has_operators_word = true}, kLacks, {}, silent, 5s, lost("etcd")},
      {"just promoted", {kJustPromoted}, kNothing, blank, {}, 0s, serve},
      {"with etcd slow", {kJustPromoted}, kSilent, blank, {}, 0s, wait(kPeers)},
      {"with etcd gone", {kJustPromoted}, kSilent, silent, {}, 300ms, serve},
      {"promoted for the second time", {kJustPromoted}, kLacks, blank, {}, 0s, lost("etcd")},
      {"restarted since", {kNeverNoted}, kNothing, silent, silent, 5s, serve},
  };
  for (const auto& row : rows) {
    const Evidence evidence{row.etcd, row.peers, row.copies, std::nullopt, row.waited};
    EXPECT_EQ(judge(row.disk, evidence), row.ruling) << row.what;
  }
}

TEST(Judge, OneAccuserOutweighsEveryoneElse) {
  const Statements hold = two(kHolds, kHolds);
  EXPECT_EQ(judge({.has_operators_word = true}, {kHolds, hold, hold, "a mirror", 1h}),
            lost("a mirror"));
}

TEST(Judge, ASealMustBeEvidenceAndHaveNoAccuser) {
  using enum Verdict;
  EXPECT_EQ(judge_seal({}, true, 0s), kServe);
  EXPECT_EQ(judge_seal(two(kHolds, kNothing), true, 0s), kServe);
  EXPECT_EQ(judge_seal(two(kHolds, kNothing), false, 1h), kWait);
  EXPECT_EQ(judge_seal(two(kHolds, kLacks), true, 1h), kLost);
  EXPECT_EQ(judge_seal(two(kHolds, kUnreachable), false, 1h), kWait);
  EXPECT_EQ(judge_seal(two(kUnreachable, kUnreachable), true, 0s), kServe);
  EXPECT_EQ(judge_seal(two(kHolds, kSilent), true, 299ms), kWait);
  EXPECT_EQ(judge_seal(two(kHolds, kSilent), true, 300ms), kServe);
}

}  // namespace
}  // namespace tidemark::notes
