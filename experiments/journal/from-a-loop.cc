// Ways for an epoll loop to have 8 KiB made durable in two places, until it hears of the end.
// Usage: from-a-loop FILE    g++ -O2 -std=c++20 from-a-loop.cc -laio -luring
#include <fcntl.h>
#include <libaio.h>
#include <liburing.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <functional>
#include <semaphore>
#include <thread>
#include <vector>

constexpr long kFrame = 8192, kLog = 2 << 20, kRounds = 3000;

void must(bool holds) {
  if (!holds) std::abort();
}

long cpu_ns() {
  timespec now{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &now);
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

int main(int, char** words) {
  const int file = open(words[1], O_RDWR | O_CREAT | O_DIRECT, 0600);
  auto* bytes = static_cast<char*>(std::aligned_alloc(4096, 2 * kLog));
  std::memset(bytes, 1, 2 * kLog);
  must(pwrite(file, bytes, 2 * kLog, 0) == 2 * kLog && fsync(file) == 0);
  io_context_t aio{};
  io_uring ring;
  must(io_setup(8, &aio) == 0 && io_uring_queue_init(8, &ring, 0) == 0);
  const int events = epoll_create1(0), bell = eventfd(0, 0);
  epoll_event event{.events = EPOLLIN | EPOLLET};
  epoll_ctl(events, EPOLL_CTL_ADD, bell, &event);
  event.events = EPOLLIN;
  epoll_ctl(events, EPOLL_CTL_ADD, ring.ring_fd, &event);
  auto hear_bell = [&] {
    while (epoll_wait(events, &event, 1, -1) != 1) {
    }
  };
  auto hear_ring = [&](unsigned count) {
    for (io_uring_cqe* end; count > 0;) {
      epoll_wait(events, &event, 1, -1);
      for (; io_uring_peek_cqe(&ring, &end) == 0; --count) {
        must(end->res >= 0);
        io_uring_cqe_seen(&ring, end);
      }
    }
  };
  auto start_aio = [&](long at, int flags, bool rings) {
    iocb writes[2], *list[2]{writes, writes + 1};
    for (int copy : {0, 1}) {
      io_prep_pwrite(list[copy], file, bytes, kFrame, at + copy * kLog);
      list[copy]->aio_rw_flags = flags;
      if (rings) io_set_eventfd(list[copy], bell);
    }
    must(io_submit(aio, 2, list) == 2);
  };
  auto await_aio = [&] {
    io_event ends[2];
    must(io_getevents(aio, 2, 2, ends, nullptr) == 2);
  };
  auto put = [&](long at, int flags, int links = 0) {
    io_uring_sqe* write = io_uring_get_sqe(&ring);
    io_uring_prep_write(write, file, bytes, kFrame, at);
    write->rw_flags = flags;
    write->flags = links;
  };
  auto flush = [&] { io_uring_prep_fsync(io_uring_get_sqe(&ring), file, IORING_FSYNC_DATASYNC); };
  const int call = eventfd(0, 0);
  long job = 0;
  std::thread([&] {
    for (eventfd_t calls; eventfd_read(call, &calls) == 0; eventfd_write(bell, 1)) {
      if (job >= 0) start_aio(job, 0, false);
      await_aio();
      must(fdatasync(file) == 0);
    }
  }).detach();
  const std::pair<const char*, std::function<void(long)>> ways[]{
      {"the loop blocks, one place",
       [&](long at) { must(pwrite(file, bytes, kFrame, at) == kFrame && fdatasync(file) == 0); }},
      {"the loop blocks", [&](long at) { start_aio(at, 0, false), await_aio(), fdatasync(file); }},
      {"a worker", [&](long at) { job = at, eventfd_write(call, 1), hear_bell(); }},
      {"loop writes, worker flushes",
       [&](long at) { job = -1, start_aio(at, 0, false), eventfd_write(call, 1), hear_bell(); }},
      {"io_uring: durable writes",
       [&](long at) {
         put(at, RWF_DSYNC), put(at + kLog, RWF_DSYNC), io_uring_submit(&ring), hear_ring(2);
       }},
      {"io_uring: writes, then a flush",
       [&](long at) {
         put(at, 0), put(at + kLog, 0), io_uring_submit(&ring), hear_ring(2);
         flush(), io_uring_submit(&ring), hear_ring(1);
       }},
      {"io_uring: a write, then a durable",
       [&](long at) {
         put(at, 0, IOSQE_IO_LINK), put(at + kLog, RWF_DSYNC), io_uring_submit(&ring), hear_ring(2);
       }},
      {"io_uring: writes, no flush",
       [&](long at) { put(at, 0), put(at + kLog, 0), io_uring_submit(&ring), hear_ring(2); }}};
  std::vector<long> times[std::size(ways)];
  long cpu[std::size(ways)]{};
  for (long round = 0; round < kRounds; ++round) {
    for (std::size_t way = 0; way < std::size(ways); ++way) {
      const long used = cpu_ns();
      const auto began = std::chrono::steady_clock::now();
      ways[way].second(round * kFrame % kLog);
      times[way].push_back((std::chrono::steady_clock::now() - began).count() / 1000);
      cpu[way] += cpu_ns() - used;
    }
  }
  for (std::size_t way = 0; way < std::size(ways); ++way) {
    std::ranges::sort(times[way]);
    std::printf("%-36s p50 %4ld p99 %5ld us, processor %3ld\n", ways[way].first,
                times[way][kRounds / 2], times[way][kRounds * 99 / 100], cpu[way] / kRounds / 1000);
  }
  std::fflush(stdout);
  _exit(0);
}
