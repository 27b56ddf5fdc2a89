#include "os/disk.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <atomic>
#include <thread>

#include "os/folder_lock.h"
#include "os/tests/fixture.h"

namespace {
std::atomic<std::uint64_t> bytes_walked_for_holes;
}

// Stands in for the C library's, to measure what the kernel is asked to walk.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" off_t lseek(int descriptor, off_t offset, int whence) noexcept {
  const off_t reached = syscall(SYS_lseek, descriptor, offset, whence);
  if (whence == SEEK_HOLE && reached > offset) bytes_walked_for_holes += reached - offset;
  return reached;
}

namespace tidemark::os {
namespace {

namespace fs = std::filesystem;
using env::OpenMode;
using testing::HasSubstr;

class RealDisk : public testing::TestWithParam<std::string> {
 protected:
  std::string at(const std::string& name) const { return folder_.path() + "/" + name; }
  Bytes read(std::uint64_t offset, std::size_t length) {
    Bytes bytes(length, '?');
    EXPECT_TRUE(file_->read(offset, bytes));
    return bytes;
  }

  ScratchFolder folder_{GetParam()};
  Disk disk_;
  std::shared_ptr<env::File> file_ = disk_.open(at("file"), OpenMode::kCreate).value();
};

TEST_P(RealDisk, ReadsZeroesPastTheEndCachedOrNot) {
  ASSERT_TRUE(file_->write(1, "abc"));
  EXPECT_EQ(read(0, 6), Bytes("\0abc\0\0", 6));
  Bytes cached(6, '?');
  ASSERT_TRUE(file_->read_cached(0, cached));
  EXPECT_EQ(cached, read(0, 6));
  file_->start_writeback();
  EXPECT_TRUE(file_->sync());
  EXPECT_EQ(disk_.open(at("file"), OpenMode::kCreate).value()->size(), 4);
}

// To this thread, every file system then looks like NFS 3, which has no fallocate.
bool take_away_fallocate() {
  auto rules = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fallocate, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EOPNOTSUPP),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  });
  const sock_fprog program{rules.size(), rules.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

TEST_P(RealDisk, ZeroesWhereHolesCannotBePunched) {
  ASSERT_TRUE(file_->write(kTiB, Bytes(3 * kMiB, 'x')));
  std::jthread([this] {
    ASSERT_TRUE(take_away_fallocate());
    EXPECT_TRUE(file_->zero({0, kTiB + 1}));
    EXPECT_TRUE(file_->zero({kTiB + 2, kTiB}));
  }).join();
  Bytes expected(3 * kMiB, '\0');
  expected[1] = 'x';
  EXPECT_TRUE(read(kTiB, expected.size()) == expected);
  EXPECT_EQ(file_->size(), kTiB + expected.size());
  EXPECT_EQ(file_->next_data(0).value().value().offset, kTiB);
}

TEST_P(RealDisk, FindsAndFreesDataInAHugeSparseFile) {
  ASSERT_TRUE(file_->resize(4 * kTiB));
  EXPECT_FALSE(file_->next_data(0).value());
  ASSERT_TRUE(file_->write(3 * kTiB, Bytes(4 * kMiB, 'x')));
  const env::Range found = file_->next_data(0).value().value();
  EXPECT_EQ(found.offset, 3 * kTiB);
  EXPECT_EQ(found.length, 4 * kMiB);
  ASSERT_TRUE(file_->zero({3 * kTiB + 1, 2}));
  EXPECT_EQ(read(3 * kTiB, 4), Bytes("x\0\0x", 4));
  ASSERT_TRUE(file_->zero({0, 0}));
  ASSERT_TRUE(file_->zero({0, 5 * kTiB}));
  EXPECT_FALSE(file_->next_data(0).value());
  EXPECT_FALSE(file_->next_data(5 * kTiB).value());
  EXPECT_EQ(file_->size(), 4 * kTiB);
}

// Pages that are written back one by one, backwards, become an extent each where extents exist.
TEST_P(RealDisk, RunsOfAFragmentedFileJoinUpAndLeaveOutItsHole) {
  constexpr std::uint64_t kPage = 4 * kKiB;
  constexpr std::uint64_t kPages = 400;
  for (std::uint64_t page = kPages; page-- > 0;) {
    ASSERT_TRUE(file_->write(page * kPage, Bytes(kPage, 'x')));
    file_->start_writeback();
  }
  ASSERT_TRUE(file_->sync());
  const auto data_bytes = [&] {
    std::uint64_t bytes = 0;
    for (auto run = file_->next_data(0).value(); run;
         run = file_->next_data(run->offset + run->length).value()) {
      bytes += run->length;
    }
    return bytes;
  };
  EXPECT_EQ(data_bytes(), kPages * kPage);
  ASSERT_TRUE(file_->zero({300 * kPage, 2 * kPage}));
  EXPECT_EQ(data_bytes(), (kPages - 2) * kPage);
}

// As a backlog's drain asks. The walk costs as much as the file has extents.
TEST_P(RealDisk, AFullFileIsNotWalkedToItsEndForEachPiece) {
  constexpr std::uint64_t kSize = 16 * kMiB;
  ASSERT_TRUE(file_->write(0, Bytes(kSize, 'x')) && file_->sync());
  bytes_walked_for_holes = 0;
  for (std::uint64_t at = 0; at < kSize; at += 256 * kKiB) {
    EXPECT_EQ(file_->next_data(at).value()->offset, at);
  }
  EXPECT_LE(bytes_walked_for_holes, 3 * kSize);
}

TEST_P(RealDisk, AnOpenFileKnowsThatItWasMovedOrDeleted) {
  EXPECT_EQ(file_->standing(), env::Standing::kInPlace);
  ASSERT_TRUE(disk_.rename(at("file"), at("aside")));
  EXPECT_EQ(file_->standing(), env::Standing::kMoved);
  ASSERT_TRUE(disk_.open(at("file"), OpenMode::kCreate));
  EXPECT_EQ(file_->standing(), env::Standing::kMoved);
  ASSERT_TRUE(disk_.remove(at("aside")));
  EXPECT_EQ(file_->standing(), env::Standing::kDeleted);
}

TEST_P(RealDisk, AllocatingGrowsAFileAndKeepsItsData) {
  ASSERT_TRUE(file_->write(0, "abc"));
  ASSERT_TRUE(file_->allocate({0, kMiB}));
  EXPECT_EQ(file_->size(), kMiB);
  EXPECT_EQ(read(0, 4), Bytes("abc\0", 4));
  EXPECT_GT(disk_.free_bytes(at("file")).value(), 0);
}

TEST_P(RealDisk, FoldersArePrivateSortedAndRemovable) {
  ASSERT_TRUE(disk_.make_folders(at("z/y/")));
  ASSERT_TRUE(disk_.make_folders(at("z/y")));
  EXPECT_EQ(fs::status(at("z")).permissions(), fs::perms::owner_all);
  EXPECT_EQ(fs::status(at("file")).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  ASSERT_TRUE(disk_.rename(at("file"), at("z/a")));
  EXPECT_THAT(disk_.list(at("z")).value(), testing::ElementsAre("a", "y"));
  ASSERT_TRUE(disk_.remove(at("z")));
  EXPECT_TRUE(disk_.remove(at("z")));
  EXPECT_TRUE(disk_.list(folder_.path()).value().empty());
}

TEST_P(RealDisk, ErrorsNameThePath) {
  const std::string missing = at("missing");
  for (const Error& error :
       {disk_.open(missing, OpenMode::kExisting).error(), disk_.list(missing).error(),
        disk_.rename(missing, at("b")).error(), disk_.sync_folder(missing).error(),
        disk_.free_bytes(missing).error()}) {
    EXPECT_EQ(error.code, ENOENT);
    EXPECT_THAT(error.message, HasSubstr(missing));
  }
  EXPECT_THAT(disk_.make_folders(at("file/x")).error().message, HasSubstr(at("file")));
  EXPECT_THAT(file_->write(UINT64_MAX, "x").error().message, HasSubstr(at("file")));
  ASSERT_EQ(mkfifo(at("pipe").c_str(), 0600), 0);
  EXPECT_THAT(disk_.open(at("pipe"), OpenMode::kExisting).error().message, HasSubstr("neither"));
}

TEST_P(RealDisk, AFolderHasOneHolderAtATime) {
  {
    const auto held = lock_folder(at("data/a"));
    ASSERT_TRUE(held);
    EXPECT_THAT(lock_folder(at("data/../data/a")).error().message, HasSubstr("in use"));
  }
  EXPECT_TRUE(lock_folder(at("data/a")));
}

INSTANTIATE_TEST_SUITE_P(OnDiskAndInMemory, RealDisk, testing::Values("/var/tmp/", "/dev/shm/"));

}  // namespace
}  // namespace tidemark::os
