#include "store/staging_index.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include "fake/disk.h"

namespace tidemark::store {
namespace {

// The fake disk is in memory too, and outlives the index.
std::size_t memory_freed_with(std::unique_ptr<StagingIndex> index) {
  auto in_use = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const std::size_t before = in_use();
  index.reset();
  return before - in_use();
}

// All in memory, they would take 40 MB.
TEST(StagingIndex, AMillionExtentsNeedLittleMemoryAlsoAfterARestart) {
  constexpr std::uint64_t kExtents = 1'000'000;
  fake::Disk disk;
  ASSERT_TRUE(disk.make_folders("/layer"));
  auto index = std::make_unique<StagingIndex>(disk, "/layer", pb::IndexFile{});
  for (std::uint64_t place = 0; place < kExtents; ++place) {
    ASSERT_TRUE(index->set({1, place * 8192, {4096, place * 4096}}));
    if (place % StagingIndex::kEntriesAtOnce != 0) continue;
    ASSERT_TRUE(index->write_out());
  }
  const pb::IndexFile saved = index->write_out().value();
  EXPECT_LT(memory_freed_with(std::move(index)), 20 * kMiB);

  index = std::make_unique<StagingIndex>(disk, "/layer", saved);
  while (!index->is_loaded()) ASSERT_TRUE(index->load_some());
  EXPECT_EQ(index->extents().count(), kExtents);
  EXPECT_LT(memory_freed_with(std::move(index)), 20 * kMiB);
}

}  // namespace
}  // namespace tidemark::store
