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
  ASSERT_TRUE(file->write(4096, ByteView(written).substr(1)));
  Bytes found(4200, '?');
  ASSERT_TRUE(file->read(8190, found));
  EXPECT_EQ(found, "aa" + Bytes(4096, 'b') + Bytes(102, '\0'));
}

TEST_F(Direct, WritesTwiceFromSeveralThreadsAtOnce) {
  constexpr std::uint64_t kWrites = 64;
  const auto content = [](std::uint64_t index) {
    return Bytes(4096, static_cast<char>(index + 1));
  };
  {
    std::vector<std::jthread> threads;
    threads.reserve(4);
    for (std::uint64_t first = 0; first < 4; ++first) {
      threads.emplace_back([&, first] {
        for (std::uint64_t index = first; index < kWrites; index += 4) {
          EXPECT_TRUE(
              file->write_twice_durably({index * 4096, (kWrites + index) * 4096}, content(index)));
        }
      });
    }
  }
  Bytes found(4096, '?');
  for (std::uint64_t index = 0; index < 2 * kWrites; ++index) {
    ASSERT_TRUE(file->read(index * 4096, found));
    EXPECT_TRUE(found == content(index % kWrites)) << index;
  }
}

TEST_F(Direct, WritingTwiceFailsIfEitherPlaceDoes) {
  constexpr std::uint64_t kBeyondAnyFile = INT64_MAX / 4096 * 4096;
  EXPECT_FALSE(file->write_twice_durably({0, kBeyondAnyFile}, Bytes(4096, 'x')));
  EXPECT_FALSE(file->write_twice_durably({kBeyondAnyFile, 0}, Bytes(4096, 'x')));
  EXPECT_TRUE(file->write_twice_durably({0, 4096}, Bytes(4096, 'x')));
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
