#include <gtest/gtest.h>

#include <filesystem>

#include "os/disk.h"

namespace tidemark::os {
namespace {

class Scattered : public testing::Test {
 protected:
  static constexpr std::uint64_t kPage = 8 * kKiB;
  void TearDown() override { std::filesystem::remove(path); }

  const std::string path = fmt::format("{}/scattered-{}", testing::TempDir(), getpid());
  std::shared_ptr<env::File> file = Disk().open(path, env::OpenMode::kCreate).value();
};

TEST_F(Scattered, WritesReplaceCleanPagesDirtyPagesAndHoles) {
  constexpr std::uint64_t kThird = 400 * kPage;
  Bytes expected = Bytes(kThird, 'c') + Bytes(kThird, 'd') + Bytes(kThird, '\0');
  ASSERT_TRUE(file->resize(expected.size()));
  ASSERT_TRUE(file->write(0, Bytes(kThird, 'c')) && file->sync());
  ASSERT_TRUE(file->write(kThird, Bytes(kThird, 'd')));
  std::vector<env::Write> writes;
  for (std::uint64_t at = 0; at < expected.size(); at += 2 * kPage) {
    std::fill_n(&expected[at], kPage, static_cast<char>(writes.size()));
    writes.push_back({at, ByteView(expected).substr(at, kPage)});
  }
  ASSERT_TRUE(file->write_scattered(writes));
  for (const char* when : {"at once", "from the device"}) {
    Bytes found(expected.size(), '?');
    ASSERT_TRUE(file->read(0, found) && file->sync());
    EXPECT_TRUE(found == expected) << when;
    file->evict({0, expected.size()});
  }
}

TEST_F(Scattered, OneWriteThatFailsIsReported) {
  const Bytes page(kPage, 'x');
  ASSERT_TRUE(file->resize(4 * kPage));
  const std::vector<env::Write> writes{{0, page}, {INT64_MAX / kPage * kPage, page}, {kPage, page}};
  EXPECT_FALSE(file->write_scattered(writes));
}

}  // namespace
}  // namespace tidemark::os
