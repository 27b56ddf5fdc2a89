// How long a command waits for a node that is late, though its machine has taken the call.
//
// Such a node is more likely held up than dead: a disk that others share stalls for seconds every
// day. One that hangs for good costs the wait once, and not again before it has answered.
#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace tidemark::wire {

inline constexpr Nanos kStallGrace = 10s;

class StallGrace {
 public:
  // For a request of `asked_at` that is overdue. Zero: give up.
  Nanos left(Nanos asked_at, Nanos now, Nanos grace = kStallGrace) {
    if (!silent_since_) silent_since_ = asked_at;
    return std::max(*silent_since_ + grace - now, 0ns);
  }
  void on_answer() { silent_since_.reset(); }

 private:
  std::optional<Nanos> silent_since_;
};

}  // namespace tidemark::wire
