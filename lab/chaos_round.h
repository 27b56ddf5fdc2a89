// One round of chaos in a lab of its own: faults that heal, a disaster, a failover and the checks.
#pragma once

#include "lab/chaos_plan.h"

namespace tidemark::lab {

struct Outcome {
  // False if the west lost a disk too shortly before the disaster, and said that it had no image.
  bool failed_over = false;
  bool failed_back = false;
  std::string lost_host;  // What became of it, if there was one.
  Nanos recovery{};       // From the healing of the last fault until the standby had caught up.
  std::uint64_t acknowledged = 0;
  std::uint64_t lag_samples = 0;
  double lost_seconds = 0;
};

// An error names the promise that was broken. The lab in `dir` is left up, and logs/chaos.log says
// when each step was taken. `patience` is how long the group may take to recover.
Result<Outcome> play_round(const Plan& plan, const Path& dir, Nanos patience);

}  // namespace tidemark::lab
