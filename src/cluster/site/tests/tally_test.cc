#include "site/tally.h"

#include <gtest/gtest.h>

#include <deque>

#include "wire/record.h"

namespace tidemark::site {
namespace {

constexpr std::uint64_t kCommitted = 100;
constexpr std::optional<std::uint64_t> kAway;

// Each copy has every cut up to the one given.
std::uint64_t commit_among(const std::vector<std::optional<std::uint64_t>>& last_cuts) {
  wire::SiteRecord record = wire::first_record("east");
  record.mutable_committed()->set_number(kCommitted);
  std::deque<proto::Offer> made;
  Offers offers;
  for (char name = 'a'; const auto& last : last_cuts) {
    const std::string shard(1, name++);
    wire::add_member(record, wire::shard_id(shard));
    if (!last) continue;
    proto::Offer& offer = made.emplace_back();
    offer.set_shard(shard);
    for (std::uint64_t cut = kCommitted + 1; cut <= *last; ++cut) offer.add_cuts()->set_number(cut);
    offer.set_last_cut(*last);
    offer.set_next_cut(*last + 1);
    offers[wire::shard_id(shard)] = &offer;
  }
  return next_record_of_second_copies(record, offers).committed().number();
}

TEST(SecondCopies, CommitTheNewestCutThatAllHold) {
  EXPECT_EQ(commit_among({103, 102, 105}), 102);
  EXPECT_EQ(commit_among({100, 120, 120}), 100);
}

// stay-with-an-absent-second-copy
TEST(SecondCopies, StayAFewCutsShortWhileOneIsAwayOrBehind) {
  EXPECT_EQ(commit_among({kAway, 103, 103}), 100);
  EXPECT_EQ(commit_among({kAway, 112, 112}), 104);
  EXPECT_EQ(commit_among({7, 112, 112}), 104);
}

TEST(SecondCopies, LeaveOneThatStandsStillWhileCutsGoOn) {
  EXPECT_EQ(commit_among({100, 140, 140}), 108);
}

}  // namespace
}  // namespace tidemark::site
