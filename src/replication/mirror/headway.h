// How far a neighbour's answers are ahead of the shard's own disk. No I/O.
//
// A write waits for both, so an answer that comes long before the disk's gains it nothing. A busy
// shard spends half of that time resting between exchanges, and more writes then share each one.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/ids.h"
#include "base/units.h"

namespace tidemark::mirror {

class Headway {
 public:
  void note_answer(Lsn end, Nanos now) {
    newest_ = {end, now};
    if (!timed_) timed_ = newest_;
  }

  void note_journal(Lsn head, Lsn durable, Nanos now) {
    durable_ = durable;
    if (head != head_.lsn) smooth(usual_gap_, now - std::exchange(head_, {head, now}).at);
    if (!timed_ || durable < timed_->lsn) return;
    smooth(usual_lead_, now - timed_->at);
    timed_.reset();
  }

  // No timer ends a rest. The next write does, so writes must be frequent; or else the disk does.
  bool may_rest(Nanos usual_exchange, Nanos now) const {
    const Nanos rest = (usual_lead_ - usual_exchange) / 2;
    return durable_ < newest_.lsn && usual_gap_ < rest && now - newest_.at < rest;
  }

 private:
  struct Reached {
    Lsn lsn{};
    Nanos at{};
  };
  static constexpr Nanos kLongestCounted = 2ms;

  static void smooth(Nanos& usual, Nanos last) {
    usual += (std::min(last, kLongestCounted) - usual) / 16;
  }

  Reached head_;
  Lsn durable_{};
  Reached newest_;                // Answer.
  std::optional<Reached> timed_;  // An answer that the disk has yet to catch up with.
  Nanos usual_gap_ = kLongestCounted;
  Nanos usual_lead_{};
};

}  // namespace tidemark::mirror
