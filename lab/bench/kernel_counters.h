// Numbers from /proc and /sys. Those of a process that has ended are zero.
#pragma once

#include <sys/types.h>

#include <optional>

#include "lab/files.h"

namespace tidemark::bench {

// The number that comes `skipped` words after the first `label` in the file. Zero if none.
double number_in(const lab::Path& file, std::string_view label, int skipped = 0);

double cpu_seconds_of(pid_t pid);

struct DeviceCounters {
  bool is_loop;
  double reads;
  double read_bytes;
  double writes;
  double written_bytes;
  double flushes;
};
// Of the whole device that holds `path`, whoever uses it. None if no device does.
std::optional<DeviceCounters> device_counters(const lab::Path& path);

}  // namespace tidemark::bench
