// Tells when something has lasted its time by the wall clock, though that may be wrong for a while:
// the clock must say so for a twentieth of that time, or for an hour.
#pragma once

#include <algorithm>
#include <optional>

#include "env/loop.h"

namespace tidemark::history {

class Overdue {
 public:
  // Call it often.
  bool check(const env::Clock& clock, std::int64_t began_unix_ms, Nanos time) {
    if (clock.wall() - began_unix_ms * 1ms < time) {
      since_.reset();
      return false;
    }
    if (!since_) since_ = clock.boot();
    return clock.boot() - *since_ >= std::min<Nanos>(time / 20, 1h);
  }

 private:
  std::optional<Nanos> since_;
};

}  // namespace tidemark::history
