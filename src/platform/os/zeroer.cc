#include "os/zeroer.h"

#include <pthread.h>

#include <algorithm>

namespace tidemark::os {
namespace {
constexpr Nanos kLongestPause = 20ms;  // The destructor waits for it.
constexpr std::uint64_t kFloodWriteBytes = 2 * kMiB;
constexpr std::uint64_t kWritesOfLead = 4;
}  // namespace

Zeroer::Zeroer(env::Range range, std::function<Status(env::Range)> zero)
    : end_(range.offset + range.length),
      zero_(std::move(zero)),
      next_(range.offset),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Zeroer::keep_clear_of(env::Range write) {
  const std::uint64_t write_end = std::min(write.offset + write.length, end_);
  if (write.offset >= end_ || write_end <= next_) return;
  const std::scoped_lock lock(step_);
  // Each write of a flood would wait for a step just ahead of it, and gain nothing.
  const std::uint64_t lead = write.length > kFloodWriteBytes ? kWritesOfLead * write.length : 0;
  next_ = std::max(next_.load(), std::min(write_end + lead, end_));
}

void Zeroer::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "zeroer");
  while (!stop.stop_requested()) {
    const auto began = std::chrono::steady_clock::now();
    {
      const std::scoped_lock lock(step_);
      const env::Range step{next_, std::min(kStepBytes, end_ - next_)};
      if (step.length == 0 || !zero_(step)) return;
      next_ += step.length;
    }
    std::this_thread::sleep_for(
        std::min<Nanos>(3 * (std::chrono::steady_clock::now() - began), kLongestPause));
  }
}

}  // namespace tidemark::os
