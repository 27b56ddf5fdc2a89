// Writes pages of 8 KiB into sparse files, without Tidemark, and says what that cost.
// See journal/bugs/no-space-with-room-left.md.
//
// Usage: first_writes FOLDER REMEDY PATTERN ROUTE THREADS PAGES [SECONDS]
//   REMEDY   none; exact (fallocate each hole); lone (the same, but not where writes gather);
//            wide (fallocate 64 KiB); late (exact, just before the sync); reopen (after each sync)
//   PATTERN  scattered (over 1 TiB, or $FILE_MIB); clustered (at random within 2 MiB, then the
//   next); log ROUTE    cached or direct
// Each thread has two files. A second pass overwrites the pages of the first.
#include <fcntl.h>
#include <libaio.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <random>
#include <string>
#include <thread>
#include <utility>
#include <vector>

namespace {

constexpr long kPage = 8192;
const long kFileBytes = getenv("FILE_MIB") ? atol(getenv("FILE_MIB")) << 20 : 1L << 40;
constexpr int kBatch = 64;
alignas(4096) char page[kPage] = {1};
std::string remedy, pattern, route;
std::atomic<long> written, refusals;

double now() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

double system_seconds() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_stime.tv_sec + usage.ru_stime.tv_usec / 1e6;
}

long extents(int fd, long offset, long length) {
  fiemap map{.fm_start = __u64(offset), .fm_length = __u64(length)};
  ioctl(fd, FS_IOC_FIEMAP, &map);
  return map.fm_mapped_extents;
}

struct File {
  std::string path;
  int fd = -1;
  long batches = 0;
  std::array<std::pair<long, long>, 64> windows{};

  void reopen() {
    close(fd);
    fd = open(path.c_str(), O_RDWR | O_CREAT | (route == "direct" ? O_DIRECT : 0), 0600);
  }

  long place(long index) const {
    if (pattern == "log") return index * kPage;
    if (pattern == "clustered") return (index / 256 * 256 + index * 101 % 256) * kPage;
    return std::minstd_rand(index * 0x9E3779B97F4A7C15UL >> 20)() % (kFileBytes / kPage) * kPage;
  }

  void prepare(long at) {
    if (remedy == "lone") {
      auto& [window, bytes] = windows[(at >> 23) % windows.size()];
      if (std::exchange(window, at >> 23) != at >> 23) bytes = 0;
      if ((bytes += kPage) > 256 << 10) return;
    } else if (remedy != "exact" && remedy != "wide") {
      return;
    }
    const long length = remedy == "wide" ? 65536 : kPage;
    if (extents(fd, at, kPage) == 0)
      fallocate(fd, FALLOC_FL_KEEP_SIZE, at / length * length, length);
  }

  void write_batch(long batch, io_context_t context) {
    std::array<long, kBatch> places;
    for (int i = 0; i < kBatch; ++i) prepare(places[i] = place(batch * kBatch + i));
    if (route == "direct") {
      std::array<iocb, kBatch> requests;
      std::array<io_event, kBatch> ends;
      for (int i = 0; i < kBatch; ++i) {
        iocb* request = &requests[i];
        io_prep_pwrite(request, fd, page, kPage, places[i]);
        if (io_submit(context, 1, &request) != 1) abort();
      }
      if (io_getevents(context, kBatch, kBatch, ends.data(), nullptr) != kBatch) abort();
      for (const io_event& end : ends) refusals += long(end.res) == -ENOSPC;
    } else {
      for (long at : places) refusals += pwrite(fd, page, kPage, at) < 0 && errno == ENOSPC;
      for (long at : places) {
        if (remedy == "late") fallocate(fd, FALLOC_FL_KEEP_SIZE, at, kPage);
      }
    }
    refusals += fdatasync(fd) != 0 && errno == ENOSPC;
    if (remedy == "reopen") reopen();
    written += kBatch;
  }
};

// What statvfs calls free, and ext4's allocator does not.
long set_aside_mib(int fd) {
  struct stat facts{};
  struct statvfs space{};
  fstat(fd, &facts);
  fstatvfs(fd, &space);
  const std::string device =
      std::filesystem::canonical("/sys/dev/block/" + std::to_string(major(facts.st_dev)) + ":" +
                                 std::to_string(minor(facts.st_dev)))
          .filename();
  std::ifstream groups("/proc/fs/ext4/" + device + "/mb_groups");
  if (!groups) return 0;
  long unclaimed = 0, blocks = 0;
  for (std::string line; getline(groups, line);) {
    if (sscanf(line.c_str(), "#%*d : %ld", &blocks) == 1) unclaimed += blocks;
  }
  return (long(space.f_bfree) - unclaimed) / 256;
}

}  // namespace

int main(int count, char** words) {
  remedy = words[2], pattern = words[3], route = words[4];
  const int threads = atoi(words[5]);
  const long batches = atol(words[6]) / kBatch / threads / 2;
  const double seconds = count > 7 ? atof(words[7]) : 30;
  std::vector<File> files(2 * threads);
  for (int i = 0; i < 2 * threads; ++i) {
    files[i].path = words[1] + ("/" + std::to_string(i));
    files[i].reopen();
    if (ftruncate(files[i].fd, kFileBytes) != 0) abort();
  }
  printf("%-6s %-9s %-6s", words[2], words[3], words[4]);
  long pages = 0;
  for (const bool is_first : {true, false}) {
    const double began = now(), system = system_seconds();
    written = 0;
    std::vector<std::jthread> writers;
    for (int t = 0; t < threads; ++t) {
      writers.emplace_back([&, t] {
        io_context_t context = nullptr;
        if (io_setup(kBatch, &context) != 0) abort();
        const long end = is_first ? batches : files[2 * t].batches;
        for (long batch = 0; batch < end && now() < began + seconds; ++batch) {
          for (File* file : {&files[2 * t], &files[2 * t + 1]}) {
            file->write_batch(batch, context);
            file->batches += is_first;
          }
        }
      });
    }
    writers.clear();
    if (is_first) pages = written;
    printf(" %s %6.0f/s %5.1f us", is_first ? "first" : "again", written / (now() - began),
           (system_seconds() - system) * 1e6 / written);
  }
  long all_extents = 0, bytes = 0;
  for (const File& file : files) {
    struct stat facts{};
    fstat(file.fd, &facts);
    bytes += facts.st_blocks * 512;
    all_extents += extents(file.fd, 0, kFileBytes);
  }
  printf(" | %ld pages %ld extents %ld MiB, aside %ld, ENOSPC %ld\n", pages, all_extents,
         bytes >> 20, set_aside_mib(files[0].fd), refusals.load());
}
