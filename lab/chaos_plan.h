// All that a seed decides about a round of chaos. Plain data, the same on every machine.
#pragma once

#include "lab/faults.h"
#include "workload/load.h"

namespace tidemark::lab {

// A stretch of load, with a burst above the link somewhere in it, and faults.
struct Act {
  Nanos time{};
  std::vector<workload::Phase> phases;  // The last goes on until the load is told to stop.
  std::vector<Fault> faults;

  bool spares(Site site) const;
};

// The config is edited and reloaded amid the faults of an act.
struct Reload {
  enum class Kind { kAdd, kGrow, kRemove };
  Kind kind{};
  Nanos at{};
  Act act;
};

struct HostLoss {
  int index = 0;            // Of the east's node.
  bool is_clean = false;    // Stopped, or else killed.
  bool loses_disk = false;  // It is restored, or else detached.
  Nanos at{};
  Nanos interrupted_after{};  // The command's first run.
};

struct Plan {
  std::uint64_t seed = 0;
  Options lab;
  workload::LoadOptions load;  // Its shape only.
  Act recoverable;             // Its faults heal, and the group must catch up.
  bool verifies = false;
  std::string reloaded_shard;
  std::vector<Reload> reloads;
  std::optional<HostLoss> host_loss;
  bool has_drill = false;
  Act last;                        // The east dies at its end, amid its faults.
  Nanos between_deaths{};          // Of the east's nodes. Zero: all at once.
  std::optional<Act> return_trip;  // While the east rejoins. A switchover follows.

  std::string describe() const;
};

Plan plan_round(std::uint64_t seed);

}  // namespace tidemark::lab
