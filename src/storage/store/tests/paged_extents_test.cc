#include "store/paged_extents.h"

#include <gmock/gmock.h>

#include <map>

#include "fake/disk.h"

namespace tidemark::store {
namespace {

constexpr std::size_t kFewPages = 3;

StagedEntry entry_at(std::uint64_t place, std::uint64_t length) {
  return {place / 5000, place % 5000 * 16, {length, place}};
}

TEST(PagedExtents, AgreesWithAMapThoughTheDiskKeepsFilling) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    fake::Random random(seed);
    fake::Disk disk;
    PagedExtents paged(disk, "/pages", kFewPages);
    std::map<VolumeOffset, StagedEntry> model;
    int refusals = 0;
    for (int step = 0; step < 15'000; ++step) {
      if (step % 2500 == 0)
        disk.faults().capacity = disk.bytes_used() + (step % 5000 == 0 ? 0 : kGiB);
      const bool removes = random.chance(step < 10'000 ? 0.1 : 1);
      const StagedEntry entry =
          entry_at(random.below(seed % 2 == 0 ? 10'000 : 1500), removes ? 0 : 1 + random.below(16));
      if (const Status set = paged.set(entry); !set) {
        ASSERT_EQ(set.error().code, ENOSPC);
        ASSERT_FALSE(removes || model.contains(entry.key()));
        ++refusals;
      } else if (removes) {
        model.erase(entry.key());
      } else {
        model[entry.key()] = entry;
      }
      VolumeOffset from = entry_at(random.below(10'000), 0).key();
      from.second += random.below(16);
      const VolumeOffset to{from.first, from.second + 200};
      std::vector<Extent> expected;
      for (auto next = model.lower_bound({from.first, from.second / 16 * 16});
           next != model.end() && next->first < to; ++next) {
        if (next->second.end() > from) expected.push_back(next->second.extent());
      }
      std::vector<Extent> found;
      const auto listed = paged.list(from, to, 100).value();
      std::ranges::transform(listed, std::back_inserter(found), &StagedEntry::extent);
      ASSERT_EQ(found, expected) << "seed " << seed << ", step " << step;
    }
    EXPECT_EQ(paged.count(), model.size());
    EXPECT_GT(refusals, 0);
  }
}

TEST(PagedExtents, ADamagedPageIsNotBelieved) {
  fake::Disk disk;
  PagedExtents paged(disk, "/pages", kFewPages);
  for (std::uint64_t place = 0; place < 2000; ++place) ASSERT_TRUE(paged.set(entry_at(place, 8)));
  disk.flip_bit("/pages", 9);
  EXPECT_EQ(paged.list({}, PagedExtents::kLast, 1).error().code, EBADMSG);
}

}  // namespace
}  // namespace tidemark::store
