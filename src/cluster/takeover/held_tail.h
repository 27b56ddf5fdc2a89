// The records that one neighbour has confirmed, and has not been told that it may drop.
#pragma once

#include "base/ids.h"

namespace tidemark::takeover {

struct HeldTail {
  std::uint64_t id = 0;
  Lsn begin{};
  Lsn end{};
};

}  // namespace tidemark::takeover
