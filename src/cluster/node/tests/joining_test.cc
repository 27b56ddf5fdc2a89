#include <gtest/gtest.h>

#include "fake/world.h"
#include "site/coordinator.h"
#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::site {
namespace {

class Joining : public testing::Test {
 protected:
  Joining() {
    add_member(record, wire::shard_id("old"));
    record.mutable_committed()->set_number(100);
  }

  // It holds the cuts from `first` to `last`, of one term.
  void offer(const std::string& shard, std::uint64_t first, std::uint64_t last,
             std::uint64_t term = 1) {
    proto::Offer& made = offers[shard] = {};
    made.set_shard(shard);
    for (std::uint64_t number = first; number <= last; ++number) {
      wire::CutName& cut = *made.add_cuts();
      cut.set_number(number);
      cut.set_term(term);
    }
    made.set_last_cut(last);
    made.set_next_cut(last + 1);
  }
  std::uint64_t commit() {
    Offers all;
    for (const auto& [shard, made] : offers) all[wire::shard_id(shard)] = &made;
    record = next_record(record, all);
    return record.committed().number();
  }

  wire::SiteRecord record = wire::first_record("east");
  std::map<std::string, proto::Offer> offers;
};

// join-with-a-held-cut
TEST_F(Joining, NeedsTheCommittedCutItself) {
  offer("old", 101, 102);
  offer("new", 101, 102, 2);
  EXPECT_EQ(commit(), 102);
  EXPECT_FALSE(wire::is_member(record, "new"));
  offer("old", 103, 104);
  offer("new", 103, 103);
  EXPECT_EQ(commit(), 103);
  EXPECT_TRUE(wire::is_member(record, "new"));
}

TEST_F(Joining, AShardThatIsCloseIsWaitedForBriefly) {
  offer("new", 101, 100);
  offer("old", 101, 105);
  EXPECT_EQ(commit(), 100);
  offer("old", 101, 120);
  EXPECT_EQ(commit(), 120);
  EXPECT_FALSE(wire::is_member(record, "new"));
}

// As when every journal at the standby is full, which only a commit mends.
TEST_F(Joining, TheWaitEndsThoughNoShardReceivesAnotherCut) {
  offer("new", 101, 101);
  offer("old", 102, 113);
  fake::World world(1);
  const env::Env env = world.add_machine("west-0", "west").env();
  const Coordinator coordinator(env, {"west", {"west-0"}, {"old", "new"}}, record, [] {});
  proto::Report report;
  *report.mutable_record() = record;
  for (const auto& [shard, made] : offers) *report.add_offers() = made;
  const auto channel = env.network.connect("west-0", kService, {},
                                           {[](const env::Message&) {}, [](const Error&) {}});
  channel->send(wire::pack(report));
  auto has_committed = [&] {
    const auto stored = wire::parse_record(world.etcd("west").get(kRecordKey).value);
    return stored && stored->committed().number() == 113;
  };
  world.run_until(has_committed, 1s);
  EXPECT_FALSE(has_committed());
  world.run_until(has_committed, 5s);
  EXPECT_TRUE(has_committed());
}

TEST_F(Joining, AShardThatOffersOnlyCutsThatNoMemberHasIsNotWaitedFor) {
  offer("new", 101, 164, 2);
  offer("old", 180, 243);
  for (auto& [shard, made] : offers) made.set_last_cut(500);  // An offer lists only the oldest.
  EXPECT_EQ(commit(), 243);
}

TEST_F(Joining, ARejoinWaitsForAShardThatAnEpochOfTheFirstReleaseLeftOut) {
  record.clear_members();
  record.clear_committed();
  record.mutable_epoch()->add_members(std::to_underlying(wire::shard_id("old")));  // And no owners.
  fake::World world(1);
  const env::Env env = world.add_machine("west-0", "west").env();
  const Coordinator coordinator(env, {"west", {"west-0"}, {"old", "left"}}, record, [] {});
  world.run_for(1s);
  const auto stored = wire::parse_record(world.etcd("west").get(kRecordKey).value);
  ASSERT_TRUE(stored);
  EXPECT_TRUE(wire::is_member(*stored, "left"));
}

TEST_F(Joining, AShardThatIsAheadVoidsNoCut) {
  offer("old", 101, 100);
  offer("new", 500, 501);
  EXPECT_EQ(commit(), 100);
  EXPECT_EQ(wire::lowest_live_number(record), 101);
}

TEST_F(Joining, ARecordThatHasLostEveryMemberTakesThoseThatOffer) {
  remove_member(record, wire::shard_id("old"));
  offer("new", 101, 102);
  EXPECT_EQ(commit(), 102);
  EXPECT_TRUE(wire::is_member(record, "new"));
}

TEST_F(Joining, MembersGoWithTheirCutWhenRecordsFork) {
  wire::SiteRecord later = record;
  later.mutable_committed()->set_number(120);
  add_member(record, wire::shard_id("new"));
  EXPECT_FALSE(wire::raise(later, record));
  EXPECT_TRUE(wire::raise(record, later));
  EXPECT_FALSE(wire::is_member(record, "new"));
}

}  // namespace
}  // namespace tidemark::site
