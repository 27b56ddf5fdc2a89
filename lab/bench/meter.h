// What the kernel has counted for some servers and their disk. Reading it disturbs none of them.
#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

#include "bench/figures.h"
#include "bench/kernel_counters.h"

namespace tidemark::bench {

struct Metered {
  std::vector<pid_t> sources;  // The servers under load.
  std::vector<pid_t> others;   // The nodes that keep their copies.
  lab::Path disk;              // A folder on the sources' disk.
};

struct MeterReading {
  struct Thread {
    std::string name;
    double cpu_seconds = 0;
    double wakeups = 0;
  };
  double source_cpu_seconds = 0;
  double other_cpu_seconds = 0;
  std::map<std::string, Thread> source_threads;  // By id.
  std::optional<DeviceCounters> disk;
};

MeterReading read_meter(const Metered& what);
Figures costs_between(const MeterReading& from, const MeterReading& to, double writes);

}  // namespace tidemark::bench
