#include "os/direct_file.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <thread>

#include "os/disk.h"

namespace tidemark::os {
namespace {

class Direct : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(Disk().open(path, env::OpenMode::kCreate));
    file = open_direct_file(path).value();
  }
  void TearDown() override { std::filesystem::remove(path); }

  const std::string path = fmt::format("{}/direct-{}", testing::TempDir(), getpid());
  std::shared_ptr<env::File> file;
};

TEST_F(Direct, ReadsAnyRangeAndZeroesPastTheEnd) {
  const Bytes written = "-" + Bytes(4096, 'a') + Bytes(4096, 'b');
  ASSERT_TRUE(file->write_durably(4096, ByteView(written).substr(1)));
  Bytes found(4200, '?');
  ASSERT_TRUE(file->read(8190, found));
  EXPECT_EQ(found, "aa" + Bytes(4096, 'b') + Bytes(102, '\0'));
}

TEST_F(Direct, ZeroesInTheBackgroundNeverLandOnAWrite) {
  constexpr std::uint64_t kWriteBytes = 192 * kKiB;
  constexpr std::uint64_t kWrites = 64;
  ASSERT_TRUE(file->allocate({0, 2 * kWrites * kWriteBytes}));
  const Bytes data(kWriteBytes, 'x');
  for (std::uint64_t index = 0; index < kWrites; ++index) {
    ASSERT_TRUE(file->write(index * kWriteBytes, data));
  }
  std::this_thread::sleep_for(100ms);
  Bytes found(kWrites * kWriteBytes, '?');
  ASSERT_TRUE(file->read(0, found));
  EXPECT_EQ(found.find_first_not_of('x'), Bytes::npos);
}

}  // namespace
}  // namespace tidemark::os
