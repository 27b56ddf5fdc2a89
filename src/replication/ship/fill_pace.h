// Spaces the batches that fill a standby's new copy, so that the live stream goes first.
//
// Each batch is timed from its read until the copy has it durably. What it takes beyond the
// quickest recent one, it has spent in a queue: at either disk, at a processor or on the network.
// The longer those waits, the wider the gap between batches, up to a bound that keeps the filling
// going. See journal/decisions/fill-pace.md.
#pragma once

#include <deque>
#include <memory>

#include "env/env.h"

namespace tidemark::ship {

class FillPace {
 public:
  static constexpr Nanos kNarrowestGap = 500us;
  static constexpr Nanos kWidestGap = 8ms;
  static constexpr std::size_t kMostOpen = 8;

  FillPace(env::Env env, Callback<> on_due);

  // Whether to read a batch now. If not, ask again after `on_due` or a confirmation.
  bool begin();
  // The oldest batch that was being read is now the channel's `number`th, from 1.
  void on_read(std::uint64_t number);
  void on_confirmed(std::uint64_t batches);

  Nanos gap() const;

 private:
  struct Open {
    Nanos begun_at{};
    std::uint64_t number = UINT64_MAX;
  };

  void add_time(Nanos took, Nanos now);

  env::Clock& clock_;
  std::deque<Open> open_;
  Nanos due_ = Nanos::min();
  Nanos waited_{};  // A running mean.
  Nanos quickest_ = Nanos::max();
  Nanos quickest_before_ = Nanos::max();  // In the period before.
  Nanos period_start_;
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::ship
