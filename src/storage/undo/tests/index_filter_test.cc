#include <gtest/gtest.h>

#include "fake/disk.h"
#include "undo/index.h"

namespace tidemark::undo {
namespace {

constexpr VolumeId kVolume{7};
constexpr std::uint64_t kStride = 4 * kMiB;
constexpr std::uint64_t kEntries = 20'000;

class Filtered : public testing::Test {
 protected:
  Filtered() {
    IndexWriter writer = IndexWriter::create(disk, "/index").value();
    for (std::uint64_t entry = 0; entry < kEntries; ++entry) {
      EXPECT_TRUE(writer.add(extent_of(entry), {.piece_bytes = is_long(entry) ? 0U : 4096U}));
    }
    EXPECT_TRUE(writer.finish(header));
  }
  static bool is_long(std::uint64_t entry) { return entry % 100 == 0; }
  static Extent extent_of(std::uint64_t entry) {
    return {kVolume, entry * kStride, is_long(entry) ? kStride / 2 : 4 * kKiB};
  }
  Index open() {
    return {disk.open("/index", env::OpenMode::kExisting).value(), header.pages(), header.levels()};
  }
  Extent random_gap() { return {kVolume, (random.below(kEntries) + 1) * kStride - kMiB, 8 * kKiB}; }

  fake::Disk disk;
  fake::Random random{1};
  history::proto::IndexHeader header;
};

TEST_F(Filtered, AnIndexSoonAnswersForOtherBlocksWithoutReading) {
  Index index = open();
  for (int ask = 0; ask < 100; ++ask) ASSERT_TRUE(index.list(random_gap(), 9).value().empty());
  const std::uint64_t before = disk.counters().bytes_read;
  for (int ask = 0; ask < 1000; ++ask) ASSERT_TRUE(index.list(random_gap(), 9).value().empty());
  EXPECT_LT(disk.counters().bytes_read - before, 150 * (4 * kKiB));
  for (std::uint64_t entry = 0; entry < kEntries; ++entry) {
    ASSERT_EQ(index.list({kVolume, extent_of(entry).end() - 1, 64 * kKiB}, 9).value().size(), 1);
  }
}

TEST_F(Filtered, ADamagedPageNeverPassesForOneWithoutEntries) {
  disk.flip_bit("/index", 5, 0);
  Index index = open();
  for (int ask = 0; ask < 10'000; ++ask) std::ignore = index.list(random_gap(), 9);
  EXPECT_FALSE(index.list(extent_of(1), 9));
}

}  // namespace
}  // namespace tidemark::undo
