#include "wire/extents.h"

#include <gtest/gtest.h>

#include <vector>

namespace tidemark::wire {
namespace {

using Listed = std::vector<std::pair<Extent, bool>>;

Result<Listed> read(const Extents& list) {
  Listed found;
  TRY(for_each_extent(list, [&](const Extent& extent, bool is_zero) {
    found.emplace_back(extent, is_zero);
    return Status{};
  }));
  return found;
}

TEST(Extents, ComeBackAsTheyWereAdded) {
  const Listed added{{{VolumeId{7}, 3, 16 * kTiB}, true}, {{VolumeId{UINT32_MAX}, kTiB, 1}, false}};
  Extents list;
  for (const auto& [extent, is_zero] : added) add_extent(list, extent, is_zero);
  EXPECT_EQ(read(list).value(), added);
}

TEST(Extents, UnevenColumnsAreRefused) {
  Extents list;
  list.add_volumes(1);
  list.add_offsets(0);
  EXPECT_FALSE(read(list));
  list.add_lengths(2);
  EXPECT_TRUE(read(list));
  list.add_offsets(0);
  EXPECT_FALSE(read(list));
}

TEST(Extents, AnEndThatOverflowsIsRefused) {
  Extents list;
  add_extent(list, {VolumeId{1}, UINT64_MAX, 1});
  EXPECT_FALSE(read(list));
}

TEST(Extent, LiesWithinAVolumeUpToItsLastByte) {
  EXPECT_TRUE((Extent{{}, 0, 10}.lies_within(10)));
  EXPECT_TRUE((Extent{{}, 9, 1}.lies_within(10)));
  EXPECT_FALSE((Extent{{}, 9, 2}.lies_within(10)));
  EXPECT_TRUE((Extent{{}, 10, 0}.lies_within(10)));
  EXPECT_FALSE((Extent{{}, 11, 0}.lies_within(10)));
  EXPECT_FALSE((Extent{{}, 2, UINT64_MAX}.lies_within(10)));
}

}  // namespace
}  // namespace tidemark::wire
