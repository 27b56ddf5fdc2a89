// Rounds the delays of periodic timers, so that several of them wake the process once. No I/O.
#pragma once

#include <memory>

#include "env/loop.h"

namespace tidemark::os {

class Beat {
 public:
  explicit Beat(Nanos phase) : phase_(phase) {}

  // Within half of `delay`.
  Nanos round(Nanos delay, Nanos now) const {
    if (delay < kStep) return delay;
    const Nanos past = ((now + delay - phase_) % kStep + kStep) % kStep;
    return past < kStep / 2 ? delay - past : delay - past + kStep;
  }

 private:
  static constexpr Nanos kStep = 125ms;

  Nanos phase_;
};

// Only a few timers share a beat, or a leader would stop to tend all of its channels at once.
class Beats {
 public:
  std::shared_ptr<const Beat> join(env::Loop& loop) {
    if (!newest_ || newest_.use_count() > kMostTimers) {
      newest_ = std::make_shared<Beat>(Nanos(loop.random() % Nanos(1s).count()));
    }
    return newest_;
  }

 private:
  static constexpr long kMostTimers = 16;

  std::shared_ptr<const Beat> newest_;
};

}  // namespace tidemark::os
