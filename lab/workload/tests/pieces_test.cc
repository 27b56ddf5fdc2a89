#include <gtest/gtest.h>
#include <zstd.h>

#include <set>

#include "workload/database.h"
#include "workload/histogram.h"
#include "workload/image.h"
#include "workload/lag_watch.h"
#include "workload/record.h"

namespace tidemark::workload {
namespace {

double compression_ratio(Content content, int level) {
  constexpr std::size_t kWrite = 5 * kSector;
  std::string stream(4000 * kWrite, 0);
  for (std::size_t i = 0; i < stream.size() / kWrite; ++i) {
    fill_write(content, 7, first_write_id(1, 0, 0) + i, {&stream[i * kWrite], kWrite});
  }
  std::string packed(ZSTD_compressBound(stream.size()), 0);
  const auto size =
      ZSTD_compress(packed.data(), packed.size(), stream.data(), stream.size(), level);
  return static_cast<double>(stream.size()) / static_cast<double>(size);
}

TEST(Content, MailCompressesLikeMailAndEncryptedNotAtAll) {
  EXPECT_NEAR(compression_ratio(Content::kMail, 1), 1.45, 0.05);
  EXPECT_LE(compression_ratio(Content::kEncrypted, 1), 1.0);
}

TEST(Content, ASectorNamesItsWriteUnlessAnyBitIsWrong) {
  for (const Content content : {Content::kMail, Content::kEncrypted}) {
    const WriteId id = first_write_id(kMaxRuns, kMaxParts - 1, kMaxStreams - 1) + 12345;
    std::string data(3 * kSector, 0);
    fill_write(content, 7, id, data);
    char* sector = &data[2 * kSector];
    EXPECT_EQ(identify_sector(7, sector).value().write, id);
    EXPECT_EQ(identify_sector(7, sector).value().sector, 2);
    EXPECT_FALSE(identify_sector(8, sector));
    for (std::size_t bit = 0; bit < kSector * 8; ++bit) {
      std::string damaged(sector, kSector);
      damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
      EXPECT_FALSE(identify_sector(7, damaged.data())) << bit;
    }
  }
}

TEST(Layout, WritesNoSectorTwiceUntilItWrapsAndAverages2700Bytes) {
  Random random(1);
  Layout layout({}, 33 * kMiB, 33 * kMiB, {.overwrite = false});  // One volume for both areas.
  std::set<std::uint64_t> written;
  double writes = 0;
  for (;; ++writes) {
    const bool log = static_cast<int>(writes) % 2 == 0;
    const Extent extent = log ? layout.next_log(random) : layout.next_page(random);
    if (layout.wraps() > 0) break;
    for (unsigned i = 0; i < extent.sectors; ++i) {
      ASSERT_TRUE(written.insert(extent.sector + i).second);
    }
  }
  EXPECT_LT(*written.rbegin(), 33 * kMiB / kSector);
  EXPECT_GT(written.size(), 32 * kMiB / kSector);
  EXPECT_NEAR(static_cast<double>(written.size() * kSector) / writes, 2700, 30);
}

TEST(Histogram, RoundsPercentilesUpByLittle) {
  Histogram histogram;
  for (int i = 1; i <= 1000; ++i) histogram.record(i * 1us);
  const Distribution times = histogram.summary();
  EXPECT_TRUE(times.p50 >= 500us && times.p50 <= 508us);
  EXPECT_TRUE(times.p99 >= 990us && times.p99 <= 1000us);
  EXPECT_EQ(times.max, 1000us);
}

TEST(Exports, AreGroupedByHostAndABadLineIsNamed) {
  const auto exports =
      parse_exports("a nbd+unix:///a?socket=/s\n\n# note\nb nbd://h:1/b\n").value();
  EXPECT_EQ(exports.at(0).host, "/s");
  EXPECT_EQ(exports.at(1).host, "h:1");
  EXPECT_TRUE(parse_exports("a nbd://h/a\nb\n").error().message.starts_with("line 2"));
}

TEST(Image, AMissingFileIsCalledMissing) {
  const auto size = read_image(testing::TempDir() + "no-such-image", [](auto, auto) {});
  EXPECT_EQ(size.error().code, ENOENT) << size.error().message;
}

TEST(LagSample, UnknownIsNotZero) {
  const std::string times = R"({"asked_at_boot_ns": 1, "answered_at_boot_ns": 2, "lag_seconds": )";
  EXPECT_EQ(parse_lag_sample("west", times + "0.25}").value().lag_ns, 250'000'000);
  EXPECT_LT(parse_lag_sample("west", times + "null}").value().lag_ns, 0);
  EXPECT_FALSE(parse_lag_sample("west", "error"));
}

}  // namespace
}  // namespace tidemark::workload
