// A tick every 100 ms, and what its lateness tells about this process.
#pragma once

#include "env/env.h"
#include "site/stalls.h"

namespace tidemark::mirror {

class Pulse {
 public:
  // Each tick must ask for the next with keep_going().
  Pulse(env::Env env, Callback<> on_tick)
      : clock_(env.clock), timer_(env.loop.timer([this, on_tick = std::move(on_tick)]() mutable {
          const Nanos now = clock_.steady();
          last_lateness_ = lateness(now);
          stalled_ += last_lateness_;
          stalls_.note(kTick + last_lateness_, last_lateness_, now);
          due_ = Nanos::max();
          on_tick();
        })) {}

  void keep_going() {
    if (timer_->is_set()) return;
    due_ = clock_.steady() + kTick;
    timer_->set(kTick);
  }

  // A clock that stands while the process does, so that its own stall is not blamed on a peer.
  Nanos running_time() const {
    const Nanos now = clock_.steady();
    return now - stalled_ - lateness(now);
  }
  // The process has just been away for up to this long.
  Nanos last_gap() const { return kTick + std::max(last_lateness_, lateness(clock_.steady())); }
  // Counts a stall that has just ended, whether or not its tick has come.
  bool is_starved() const {
    site::Stalls stalls = stalls_;
    const Nanos now = clock_.steady();
    if (now > due_) stalls.note(kTick + lateness(now), lateness(now), now);
    return stalls.is_stalling();
  }

 private:
  static constexpr Nanos kTick = 100ms;

  Nanos lateness(Nanos now) const { return now > due_ ? now - due_ : 0ns; }

  const env::Clock& clock_;
  site::Stalls stalls_;
  Nanos due_ = Nanos::max();
  Nanos stalled_{};
  Nanos last_lateness_{};
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::mirror
