// Readings of a running lab, from `tidemark status` and from /proc, and what lies between two.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bench/cold_volumes.h"
#include "bench/figures.h"
#include "lab/lab.h"

namespace tidemark::bench {

// A shard's counters start again when its node does.
struct ShardReading {
  double shipped_bytes = 0;
  double wire_bytes = 0;
};

struct Usage {
  double cpu_seconds = 0;
  double peak_memory_bytes = 0;
};

struct Reading {
  Nanos asked_at{};  // Both are on CLOCK_BOOTTIME.
  Nanos at{};
  std::string state;
  std::optional<double> lag_seconds;
  double backlog_bytes = 0;
  double saved_bytes = 0;
  double staged_bytes = 0;
  double logged_checksums = 0;
  int exposed_shards = 0;  // Those that a source does not mirror.
  double link_bytes = 0;   // All that has reached the west, packet headers too.
  DiskReads disk_reads;
  double cuts_marked = 0;
  double cuts_completed = 0;
  std::vector<double> holds;  // How many were up to 1 us << index.
  double longest_hold_seconds = 0;
  std::map<std::string, ShardReading> shards;
  std::map<std::string, std::map<std::string, Usage>> usage;  // By role, then member.

  bool is_caught_up() const { return lag_seconds.value_or(1) < 1; }
  int mirrored_shards() const { return static_cast<int>(shards.size()) - exposed_shards; }
  bool has_committed(Nanos moment) const;  // All that was acknowledged before then.
  double sum(double ShardReading::* counter) const;
};

Result<Reading> take_reading(const lab::Lab& lab, lab::Site site);
double link_bytes(const lab::Lab& lab);

// No node may have restarted between the two.
Figures link_between(const Reading& from, const Reading& to, double link_bytes_per_second);
// What the site's nodes read from their disks, which the engine could have read instead.
Figures disk_reads_between(const Reading& from, const Reading& to);
Figures cuts_between(const Reading& from, const Reading& to);
Figures usage_between(const Reading& from, const Reading& to);

}  // namespace tidemark::bench
