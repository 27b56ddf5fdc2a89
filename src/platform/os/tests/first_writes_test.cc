#include "os/first_writes.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

#include "os/descriptor.h"

namespace tidemark::os {
namespace {

constexpr std::uint64_t kPage = 8 * kKiB;
constexpr std::uint64_t kHuge = 15 * kTiB;

struct Sparse {
  explicit Sparse(std::uint64_t size) {
    EXPECT_EQ(ftruncate(file.get(), static_cast<off_t>(size)), 0);
  }

  int count_reserved(int pages, std::uint64_t stride) {
    int count = 0;
    for (int page = 0; page < pages; ++page) count += writes.must_reserve({page * stride, kPage});
    return count;
  }

  Descriptor file{open(testing::TempDir().c_str(), O_RDWR | O_TMPFILE, 0600)};
  FirstWrites writes{file.get()};
};

TEST(FirstWrites, EachScatteredPageIsReservedUnlessItHasItsBlocks) {
  Sparse volume(kHuge);
  EXPECT_EQ(volume.count_reserved(1000, kGiB), 1000);
  ASSERT_EQ(pwrite(volume.file.get(), Bytes(kPage, 'x').data(), kPage, kGiB), kPage);
  EXPECT_FALSE(volume.writes.must_reserve({kGiB, kPage}));
  EXPECT_TRUE(volume.writes.must_reserve({kGiB, 2 * kPage}));
  EXPECT_FALSE(volume.writes.must_reserve({kHuge, kPage}));
}

TEST(FirstWrites, ALogOrAClusterIsSoonLeftToTheFileSystem) {
  EXPECT_EQ(Sparse(kHuge).count_reserved(10000, kPage), 32);
  EXPECT_EQ(Sparse(kHuge).count_reserved(500, 2 * kPage), 32);
}

TEST(FirstWrites, ASmallFileIsLeftAloneBesideAHugeOne) {
  Sparse huge(kHuge);
  EXPECT_EQ(huge.count_reserved(1, kPage), 1);
  EXPECT_EQ(Sparse(512 * kMiB).count_reserved(50, 10 * kMiB), 0);
}

TEST(FirstWrites, TheHolesOfAllOpenFilesCountTogether) {
  if (std::filesystem::space(testing::TempDir()).available < 4 * kGiB) GTEST_SKIP() << "no room";
  EXPECT_EQ(Sparse(kGiB).count_reserved(10, 10 * kMiB), 0);
  {
    Sparse huge(kHuge);
    EXPECT_EQ(huge.count_reserved(1, kPage), 1);
    EXPECT_EQ(Sparse(kGiB).count_reserved(10, 10 * kMiB), 10);
  }
  EXPECT_EQ(Sparse(kGiB).count_reserved(10, 10 * kMiB), 0);
}

}  // namespace
}  // namespace tidemark::os
