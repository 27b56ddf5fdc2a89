#include "os/turns.h"

#include <algorithm>

namespace tidemark::os {
namespace {
// No turn starts later than this into a stretch.
constexpr Nanos kShortestStretch = 50us;
constexpr Nanos kLongestStretch = 1ms;
}  // namespace

void Turns::take(Callback<> turn) {
  waiting_.push_back(std::move(turn));
  schedule();
}

void Turns::schedule() {
  if (is_scheduled_ || waiting_.empty()) return;
  is_scheduled_ = true;
  scheduled_at_ = clock_.steady();
  loop_.post(lifetime_.guard([this] { run_stretch(); }));
}

void Turns::run_stretch() {
  const Nanos now = clock_.steady();
  const Nanos end = now + std::clamp((now - scheduled_at_) / 2, kShortestStretch, kLongestStretch);
  do {
    Callback<> turn = std::move(waiting_.front());
    waiting_.pop_front();
    turn();
  } while (!waiting_.empty() && clock_.steady() < end);
  is_scheduled_ = false;
  schedule();
}

}  // namespace tidemark::os
