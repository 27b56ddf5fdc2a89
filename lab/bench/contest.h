// Runs one measurement against four NBD servers in turn, each with new volumes under TMPDIR:
// nbdkit, qemu-storage-daemon, and one Tidemark host without replication and with it.
#pragma once

#include "bench/rig.h"

namespace tidemark::bench {

struct Contender {
  workload::Exports exports;
  pid_t pid;
  lab::Path folder;                // For scratch files.
  std::function<Status()> settle;  // Waits until any standby has all that was written.
  // Call it last. Where the data is replicated, settles and promotes the standby.
  std::function<Result<workload::Exports>()> final_exports;
};

// One host with 14 volumes.
Setup contest_setup(Nanos duration);

// The figures of each server, by its name.
Result<Figures> run_contest(Setup setup,
                            const std::function<Result<Figures>(const Contender&)>& measure);

}  // namespace tidemark::bench
