// Runs a range of seeds in child processes, so that a crash or an endless loop costs one seed.
#pragma once

#include "simulator/run.h"

namespace tidemark::simulator {

struct SweepOptions {
  std::uint64_t first = 1;
  std::uint64_t last = 100;
  unsigned jobs = 1;
  std::uint64_t most_failures = 20;  // No further seed is begun after that many.
  Forced forced;
};

// Prints each failure and then the totals. True if every seed passed.
bool sweep(const SweepOptions& options);

}  // namespace tidemark::simulator
