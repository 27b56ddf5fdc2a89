// The date of a revocation, which covers each key of its name that was born by then. Does no I/O.
//
// A key's birth is by the clock of the machine that issued it, which need not be the one that
// revokes it. So the date goes by the nodes' clocks too, and by the keys that they have seen.
#pragma once

#include "access/canvass.h"

namespace tidemark::access {

inline constexpr Nanos kMostSkew = 10s;  // So much is waited out.

struct RevocationDate {
  std::int64_t unix_ms = 0;
  // How far the command's clock is ahead of most nodes', or zero. Until that has passed, a key that
  // is issued by their time is covered too.
  Nanos ahead{};
  // By too much to go by it. A key that its machine has issued lately may then not be covered.
  bool is_too_far_ahead = false;
};

// `answers` are to a request with `key`.
RevocationDate date_revocation(Nanos wall, const Canvass::Answers& answers);

}  // namespace tidemark::access
