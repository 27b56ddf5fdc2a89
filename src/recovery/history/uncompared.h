// A copy makes no point or snapshot while a trusted file of it awaits its comparison. Releases up
// to 0.2.1 did, and those keep what the file held even after a dispute has been settled.
#pragma once

#include "undo/history.pb.h"

namespace tidemark::history {

// Whether the copy may show at `point`, or else at present, what the source never had.
inline bool may_be_uncompared(const proto::State& copy, const proto::Point* point) {
  const std::int64_t until = copy.trust_ended_unix_ms();
  return copy.follows_a_trust() || (point != nullptr && until != 0 && point->unix_ms() <= until);
}

// Whether another copy may regain that point of this one's.
inline bool is_sound_on(const proto::State& copy, const proto::Point& point) {
  return point.is_regained() ||
         (!may_be_uncompared(copy, &point) && !may_be_uncompared(copy.second_copy(), &point));
}

}  // namespace tidemark::history
