#include "os/paced_writeback.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <numeric>
#include <random>

#include "os/descriptor.h"

namespace {
thread_local std::vector<off_t>* started_steps = nullptr;
}

// Replaces the C library's in this program, to see each step.
extern "C" int sync_file_range(int descriptor, off_t offset, off_t length, unsigned flags) {
  if (started_steps != nullptr && flags == SYNC_FILE_RANGE_WRITE) started_steps->push_back(length);
  return static_cast<int>(syscall(SYS_sync_file_range, descriptor, offset, length, flags));
}

namespace tidemark::os {
namespace {

using env::kSectorBytes;
using env::Range;

TEST(PacedWriteback, WritesEachDirtyPageOnceAndNoOther) {
  constexpr std::uint64_t kPages = 2048;
  std::mt19937_64 random(1);
  for (int round = 0; round < 200; ++round) {
    std::vector<Range> dirty(random() % 40);
    std::vector<int> expected(kPages);
    for (Range& range : dirty) {
      range = {random() % (4 * kMiB), 1 + random() % (random() % 8 == 0 ? 3 * kMiB : 9000)};
      for (auto page = range.offset / kSectorBytes;
           page * kSectorBytes < range.offset + range.length; ++page) {
        expected[page] = 1;
      }
    }
    std::vector<int> written(kPages);
    for (const Range& write : writes_for(dirty)) {
      for (std::uint64_t at = 0; at < write.length; at += kSectorBytes) {
        ++written[(write.offset + at) / kSectorBytes];
      }
    }
    ASSERT_EQ(written, expected) << round;
  }
}

TEST(PacedWriteback, JoinsNeighbours) {
  const std::vector<Range> writes = writes_for({{8192, 100}, {0, 5000}, {20480, 4096}});
  ASSERT_EQ(writes.size(), 2);
  EXPECT_EQ(writes[0].length, 3 * kSectorBytes);
}

TEST(PacedWriteback, StartsALongRunInSmallSteps) {
  const Descriptor file(memfd_create("volume", 0));
  PacedWriteback writeback(file.get());
  writeback.note_write({0, 64 * kMiB});
  std::vector<off_t> steps;
  started_steps = &steps;
  const auto began = std::chrono::steady_clock::now();
  writeback.start();
  // The depth doubles only in a round that takes long.
  const auto doublings =
      std::min<std::int64_t>((std::chrono::steady_clock::now() - began) / 20ms, 8);
  started_steps = nullptr;
  EXPECT_EQ(std::reduce(steps.begin(), steps.end()), 64 * kMiB);
  EXPECT_LE(std::ranges::max(steps), kWritebackStepBytes << doublings);
}

// A pipe fails both calls, each with an errno of its own.
TEST(PacedWriteback, ASyncTellsOfTheFailureThatARoundMet) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const Descriptor reading(ends[0]);
  const Descriptor writing(ends[1]);
  PacedWriteback writeback(writing.get());
  for (std::uint64_t page = 0; page < 20; page += 2) writeback.note_write({page * kSectorBytes, 1});
  writeback.start();
  EXPECT_EQ(writeback.sync(), ESPIPE);
  EXPECT_EQ(writeback.sync(), EINVAL);
}

}  // namespace
}  // namespace tidemark::os
