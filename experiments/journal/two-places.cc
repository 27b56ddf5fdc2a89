// Ways to make 8 KiB durable in two places of one file. Usage: two-places FILE
// g++ -O2 -std=c++20 two-places.cc -laio -luring
#include <fcntl.h>
#include <libaio.h>
#include <liburing.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <functional>
#include <vector>

constexpr long kFrame = 8192, kLog = 2 << 20;

void must(bool holds) {
  if (!holds) std::abort();
}

int main(int, char** words) {
  const int file = open(words[1], O_RDWR | O_CREAT | O_DIRECT, 0600);
  auto* bytes = static_cast<char*>(std::aligned_alloc(4096, 2 * kLog));
  std::memset(bytes, 1, 2 * kLog);
  must(pwrite(file, bytes, 2 * kLog, 0) == 2 * kLog && fsync(file) == 0);
  io_context_t aio{};
  io_uring ring;
  must(io_setup(8, &aio) == 0 && io_uring_queue_init(8, &ring, 0) == 0);
  auto put = [&](long at, int flags) {
    const iovec from{bytes, kFrame};
    must(pwritev2(file, &from, 1, at, flags) == kFrame);
  };
  auto put_by_aio = [&](long at, int flags) {
    iocb writes[2], *list[2]{writes, writes + 1};
    for (int copy : {0, 1}) {
      io_prep_pwrite(list[copy], file, bytes, kFrame, at + copy * kLog);
      list[copy]->aio_rw_flags = flags;
    }
    io_event events[2];
    must(io_submit(aio, 2, list) == 2 && io_getevents(aio, 2, 2, events, nullptr) == 2);
  };
  auto put_by_ring = [&](long at, int flags, bool flushes) {
    for (int copy : {0, 1}) {
      io_uring_sqe* write = io_uring_get_sqe(&ring);
      io_uring_prep_write(write, file, bytes, kFrame, at + copy * kLog);
      write->rw_flags = flags;
    }
    must(io_uring_submit_and_wait(&ring, 2) == 2);
    io_uring_cq_advance(&ring, 2);
    if (!flushes) return;
    io_uring_prep_fsync(io_uring_get_sqe(&ring), file, IORING_FSYNC_DATASYNC);
    must(io_uring_submit_and_wait(&ring, 1) == 1);
    io_uring_cq_advance(&ring, 1);
  };
  const std::pair<const char*, std::function<void(long)>> ways[]{
      {"one place", [&](long at) { put(at, RWF_DSYNC); }},
      {"two durable writes in turn",
       [&](long at) { put(at, RWF_DSYNC), put(at + kLog, RWF_DSYNC); }},
      {"two writes in turn, a flush", [&](long at) { put(at, 0), put(at + kLog, RWF_DSYNC); }},
      {"AIO: two writes, a flush", [&](long at) { put_by_aio(at, 0), must(fdatasync(file) == 0); }},
      {"AIO: two durable writes", [&](long at) { put_by_aio(at, RWF_DSYNC); }},
      {"io_uring: two writes, a flush", [&](long at) { put_by_ring(at, 0, true); }},
      {"io_uring: two durable writes", [&](long at) { put_by_ring(at, RWF_DSYNC, false); }}};
  std::vector<long> times[std::size(ways)];
  for (long round = 0; round < 4000; ++round) {
    for (std::size_t way = 0; way < std::size(ways); ++way) {
      const auto began = std::chrono::steady_clock::now();
      ways[way].second(round * kFrame % kLog);
      times[way].push_back((std::chrono::steady_clock::now() - began).count() / 1000);
    }
  }
  for (std::size_t way = 0; way < std::size(ways); ++way) {
    std::ranges::sort(times[way]);
    std::printf("%-32s p50 %4ld p99 %5ld us\n", ways[way].first, times[way][2000],
                times[way][3960]);
  }
}
