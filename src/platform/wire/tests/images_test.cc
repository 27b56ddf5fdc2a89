#include "wire/images.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::wire {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

// Databases 1 and 2 have their logs on h1 and h2, and their data on h3.
class Images : public ::testing::Test {
 protected:
  Images() {
    for (const char* shard : {"h1", "h2", "h3"}) add_member(record_, shard_id(shard));
    commit(100);
  }

  void change(const std::function<void()>& edit) {
    const SiteRecord before = record_;
    edit();
    settle_images(before, databases_, record_);
  }
  void commit(std::uint64_t number, const std::string& without = "") {
    change([&] {
      if (!without.empty()) leave_behind(record_, shard_id(without));
      *record_.mutable_committed() = name_of({{Term{1}, 1ms * number}, number});
    });
  }
  void join(const std::string& shard) {
    change([&] { add_member(record_, shard_id(shard)); });
  }
  // Each cut with the number of its volumes.
  std::vector<std::pair<std::uint64_t, int>> kept() const {
    std::vector<std::pair<std::uint64_t, int>> cuts;
    for (const Parting& one : cuts_to_keep(record_)) {
      cuts.emplace_back(one.cut().number(), one.volumes_size());
    }
    return cuts;
  }

  SiteRecord record_ = first_record("east");
  std::vector<Database> databases_{
      {{shard_id("h1"), shard_id("h3")}, {VolumeId{11}, VolumeId{12}}},
      {{shard_id("h2"), shard_id("h3")}, {VolumeId{21}, VolumeId{22}}}};
};

TEST_F(Images, EachPartedDatabaseKeepsItsOwnCut) {
  commit(500, "h1");
  commit(900, "h2");
  EXPECT_THAT(kept(), ElementsAre(Pair(100, 0), Pair(500, 2)));
  join("h1");
  EXPECT_THAT(kept(), ElementsAre(Pair(100, 0), Pair(500, 2)));
  join("h2");
  EXPECT_THAT(kept(), IsEmpty());
  EXPECT_FALSE(has_two_images(record_));
}

TEST_F(Images, ADatabaseStaysPartedUntilAllItsShardsAreBack) {
  commit(500, "h1");
  commit(900, "h3");
  join("h1");
  ASSERT_EQ(record_.members().partings_size(), 2);
  EXPECT_EQ(record_.members().partings(0).cut().number(), 100);
  EXPECT_THAT(record_.members().partings(0).volumes(), ElementsAre(11, 12));
}

TEST_F(Images, TheWholeImageHasThoseLeftBehindButNoNewcomer) {
  commit(500, "h1");
  join("h4");
  commit(900, "h2");
  const SiteRecord whole = as_whole(record_);
  EXPECT_EQ(whole.committed().number(), 100);
  EXPECT_TRUE(is_member(whole, "h1") && is_member(whole, "h2") && is_member(whole, "h3"));
  EXPECT_FALSE(is_member(whole, "h4"));
  EXPECT_EQ(whole.members().partings_size(), 1);
}

TEST_F(Images, TheWholeImageKeepsThePartingOfADatabaseThatOnlyTheNewestHasAgain) {
  commit(500, "h1");
  change([&] { give_up_on(record_, shard_id("h1")); });
  commit(900, "h2");
  join("h1");
  EXPECT_THAT(kept(), ElementsAre(Pair(100, 2), Pair(500, 0)));
  commit(1000);
  commit(1300, "h1");
  EXPECT_THAT(kept(), ElementsAre(Pair(100, 2), Pair(500, 0), Pair(1000, 2)));
  const Parting first = as_whole(record_).members().partings(0);
  EXPECT_EQ(first.cut().number(), 100);
  EXPECT_THAT(first.volumes(), ElementsAre(11, 12));
}

TEST_F(Images, ADatabaseThatIsDetachedFromTheWholeImagePartsAtThatCut) {
  commit(500, "h1");
  commit(900, "h2");
  change([&] { give_up_on(record_, shard_id("h2")); });
  const Members whole = as_whole(record_).members();
  ASSERT_EQ(whole.partings_size(), 1);
  EXPECT_EQ(whole.partings(0).cut().number(), 100);
  EXPECT_THAT(whole.partings(0).volumes(), testing::IsSupersetOf({21, 22}));
}

TEST_F(Images, ADetachGivesUpTheWholeImageButNoDatabase) {
  commit(500, "h1");
  const SiteRecord before = record_;
  change([&] { give_up_on(record_, shard_id("h1")); });
  EXPECT_THAT(kept(), ElementsAre(Pair(100, 2)));
  SiteRecord heard = before;
  EXPECT_TRUE(raise(heard, record_));
  EXPECT_FALSE(has_two_images(heard));
}

}  // namespace
}  // namespace tidemark::wire
