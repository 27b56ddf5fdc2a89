// Tells when work on a disk has got nowhere for long, so that a command can turn to the other copy.
#pragma once

#include <atomic>
#include <memory>

#include "base/result.h"
#include "env/loop.h"

namespace tidemark::history {

class StallWatch {
 public:
  using Steps =
      std::shared_ptr<std::atomic<std::uint64_t>>;  // The work counts them, on any thread.

  // `on_stall` runs at most once, and may destroy this.
  StallWatch(env::Loop& loop, Steps steps, Callback<Error> on_stall)
      : steps_(std::move(steps)),
        on_stall_(std::move(on_stall)),
        timer_(loop.timer([this] { check(); })) {
    timer_->set(1s);
  }

 private:
  static constexpr int kMostIdleSeconds = 10;

  void check() {
    const std::uint64_t steps = *steps_;
    idle_seconds_ = std::exchange(seen_, steps) == steps ? idle_seconds_ + 1 : 0;
    if (idle_seconds_ < kMostIdleSeconds) return timer_->set(1s);
    std::exchange(on_stall_,
                  {})(fail("its disk has got nowhere for {} s", kMostIdleSeconds).error());
  }

  Steps steps_;
  Callback<Error> on_stall_;
  std::uint64_t seen_ = 0;
  int idle_seconds_ = 0;
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::history
