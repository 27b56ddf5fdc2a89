#include "os/turns.h"

namespace tidemark::os {
namespace {
constexpr Nanos kStretch = 50us;  // No turn starts later than this into a stretch.
}

void Turns::take(Callback<> turn) {
  waiting_.push_back(std::move(turn));
  schedule();
}

void Turns::schedule() {
  if (is_scheduled_ || waiting_.empty()) return;
  is_scheduled_ = true;
  loop_.post(lifetime_.guard([this] { run_stretch(); }));
}

void Turns::run_stretch() {
  const Nanos end = clock_.steady() + kStretch;
  do {
    Callback<> turn = std::move(waiting_.front());
    waiting_.pop_front();
    turn();
  } while (!waiting_.empty() && clock_.steady() < end);
  is_scheduled_ = false;
  schedule();
}

}  // namespace tidemark::os
