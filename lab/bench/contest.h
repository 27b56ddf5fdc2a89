// Runs one measurement against several NBD servers in turn, each with new volumes.
#pragma once

#include "bench/meter.h"
#include "bench/rig.h"

namespace tidemark::bench {

inline const std::vector<std::string> kServers{"nbdkit", "qemu", "unreplicated", "replicated"};

struct Contender {
  workload::Exports exports;
  Metered metered;
  lab::Path folder;    // For scratch files, in memory.
  Rig* rig = nullptr;  // Null for a peer.

  bool is_replicating() const { return rig != nullptr && rig->is_replicating(); }
  Status settle() const;  // Waits until any standby has all that was written.
  // Call it last. Where the data is replicated, settles and promotes the standby.
  Result<workload::Exports> final_exports() const;
};

// One measured host with 14 volumes, its two neighbours and two standby nodes.
Setup one_host(Nanos duration, std::vector<std::string> servers);

// The figures of each of `setup.servers`, by its name.
Result<Figures> run_contest(const Setup& setup,
                            const std::function<Result<Figures>(const Contender&)>& measure);

}  // namespace tidemark::bench
