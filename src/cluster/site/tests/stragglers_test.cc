#include "site/stragglers.h"

#include <gtest/gtest.h>

#include "wire/record.h"

namespace tidemark::site {
namespace {

// "slow" brings a cut each second that is of no use. Gives when it is found, if within a minute.
std::optional<Nanos> found_after(bool has_a_backlog) {
  wire::SiteRecord record = wire::first_record("east");
  record.mutable_committed()->set_number(100);
  proto::Offer sound;
  proto::Offer slow;
  const Offers offers{{wire::shard_id("sound"), &sound}, {wire::shard_id("slow"), &slow}};
  for (const auto& [shard, offer] : offers) wire::add_member(record, shard);
  Stragglers stragglers;
  for (std::uint64_t second = 0; second < 60; ++second) {
    sound.add_cuts()->set_number(101 + second);
    sound.set_last_cut(101 + second);
    slow.set_last_cut(second);
    slow.set_work(has_a_backlog ? second : 0);
    const Nanos now = std::chrono::seconds(second);
    if (!stragglers.find(record, offers, now).empty()) return now;
  }
  return std::nullopt;
}

TEST(Stragglers, CutsThatNoOtherHasAreNoProgress) { EXPECT_EQ(found_after(false), 10s); }

TEST(Stragglers, ABacklogThatDrainsIsProgress) { EXPECT_EQ(found_after(true), std::nullopt); }

}  // namespace
}  // namespace tidemark::site
