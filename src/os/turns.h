// Shares the loop between the network's heavy work and everything else. Turns run in order, and
// the loop looks for other events after each short stretch of them, however many are waiting.
// A stretch is half as long as what ran since the last, so that a busy loop does not starve them.
#pragma once

#include <deque>

#include "env/loop.h"

namespace tidemark::os {

class Turns {
 public:
  Turns(const env::Clock& clock, env::Loop& loop) : clock_(clock), loop_(loop) {}

  // A connection has at most one turn waiting for each direction, which bounds the queue.
  void take(Callback<> turn);

 private:
  void schedule();
  void run_stretch();

  const env::Clock& clock_;
  env::Loop& loop_;
  std::deque<Callback<>> waiting_;
  bool is_scheduled_ = false;
  Nanos scheduled_at_{};
  Lifetime lifetime_;
};

}  // namespace tidemark::os
