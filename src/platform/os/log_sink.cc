#include "os/log_sink.h"

#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <thread>
#include <utility>

#include "base/units.h"

namespace tidemark::os {
namespace {

constexpr std::size_t kMostWaitingBytes = 1 * kMiB;
constexpr Nanos kLongestFarewell = 1s;

// Shared with the thread, which may be stuck in a write for longer than the sink lives.
struct Queue {
  std::mutex mutex;
  std::condition_variable changed;
  Bytes lines;
  std::uint64_t dropped = 0;  // After `lines`.
  bool is_closed = false;
  bool is_drained = false;
};

void write_all(int descriptor, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(descriptor, bytes.data(), bytes.size()));
    if (count < 0 && errno != EAGAIN) return;
    pollfd writable{.fd = descriptor, .events = POLLOUT};
    if (count < 0) poll(&writable, 1, -1);
    if (count > 0) bytes.remove_prefix(count);
  }
}

void drain(const std::shared_ptr<Queue>& queue, int descriptor) {
  pthread_setname_np(pthread_self(), "log");
  std::unique_lock lock(queue->mutex);
  for (;;) {
    queue->changed.wait(lock, [&] { return queue->is_closed || !queue->lines.empty(); });
    if (queue->lines.empty()) break;
    Bytes lines = std::exchange(queue->lines, {});
    if (const std::uint64_t dropped = std::exchange(queue->dropped, 0); dropped > 0) {
      lines += fmt::format("{} lines were dropped, as this log was not being read\n", dropped);
    }
    lock.unlock();
    write_all(descriptor, lines);
    lock.lock();
  }
  queue->is_drained = true;
  queue->changed.notify_all();
}

class LogSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit LogSink(int descriptor) { std::thread(drain, queue_, descriptor).detach(); }

  ~LogSink() override {
    std::unique_lock lock(queue_->mutex);
    queue_->is_closed = true;
    queue_->changed.notify_all();
    queue_->changed.wait_for(lock, kLongestFarewell, [this] { return queue_->is_drained; });
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    const std::scoped_lock lock(queue_->mutex);
    if (queue_->lines.size() >= kMostWaitingBytes) {
      ++queue_->dropped;
      return;
    }
    queue_->lines.append(line.data(), line.size());
    queue_->changed.notify_all();
  }
  void flush_() override {}

  std::shared_ptr<Queue> queue_ = std::make_shared<Queue>();
};

}  // namespace

spdlog::sink_ptr make_log_sink(int descriptor) { return std::make_shared<LogSink>(descriptor); }

}  // namespace tidemark::os
