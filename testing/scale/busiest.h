// The busiest host by itself, in simulated time: one client that keeps only so many writes in
// flight, with the peak's surges, and neighbours on the jittery network.
#pragma once

#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace tidemark::scale {

struct BusiestPlan {
  double writes_per_second = 8000;  // Half as many again for 250 ms of every 2 s.
  int depth = 64;
  std::size_t write_bytes = 1536;
  double slowness = 1;  // Of this host's network.
  Nanos length = 8s;
  std::uint64_t seed = 1;
};

// The times are sorted.
struct BusiestFigures {
  std::vector<Nanos> since_due;
  std::vector<Nanos> since_sent;
  std::vector<Nanos> round_trips;  // Bare ones, to the first neighbour.
  double frames_per_second = 0;
};

Result<BusiestFigures> run(const BusiestPlan& plan);

}  // namespace tidemark::scale
