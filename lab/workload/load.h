// Drives an open-loop mail load over NBD, and leaves a record of it for the checker (check.h).
// The volumes must start as zeroes, or as the record named by `after` left them.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "workload/content.h"
#include "workload/exports.h"
#include "workload/mix.h"

namespace tidemark::workload {

enum class Durability { kLogFua, kFua, kFlush, kPlain };  // kLogFua leaves pages plain.

struct Phase {
  double writes_per_second = 0;
  Nanos duration{};
};

// Part `index` of `count`, from 0.
struct Part {
  unsigned index = 0;
  unsigned count = 1;
};

// The part of a load whose times are reported, on CLOCK_BOOTTIME. Any thread may set each, to the
// present. The checker's record holds the whole load regardless.
struct Window {
  std::atomic<Nanos> opens = Nanos::max();
  std::atomic<Nanos> closes = Nanos::max();

  bool contains(Nanos time) const { return opens.load() <= time && time < closes.load(); }
};

struct LoadOptions {
  Exports exports;
  std::string record;  // A folder, made if need be.
  std::string after;   // The record of earlier runs on these volumes. It may be `record` itself.
  std::vector<Phase> phases;

  Mix mix = kMailMix;
  Content content = Content::kMail;
  Durability durability = Durability::kLogFua;
  bool overwrite = true;     // False: no place is written twice until its volume is full.
  double skew = 0.6;         // Zipf exponent over databases.
  double chain_share = 0.3;  // Of page writes: those that lead to a log write on another host.
  double read_share = 0.05;  // Of those links: the ones that pass through a read.
  double zeroing_share = 0;  // Of page writes: those replaced by a trim or write-zeroes.
  double page_reads = 0;     // For each write: checked reads of pages that this run has written.
  std::uint64_t seed = 0;    // 0: a fresh one. All parts of a run need the same.
  unsigned most_in_flight = 64;  // On one volume. Further requests wait, and that time counts.
  unsigned threads = 0;          // 0: one for each 10,000 writes a second.
  Part part;
  Nanos drain_timeout = 5s;        // How long to wait for the last answers.
  const Window* window = nullptr;  // Null: the whole load.

  // Sites whose reported lag is sampled, by `tidemark status --config config_path`.
  std::vector<std::string> watch_lag;
  std::string config_path;
  Nanos lag_interval = 10ms;

  // Set it from any thread to end the load early, such as when the site is gone.
  const std::atomic<bool>* stop = nullptr;
  // Called on the caller's thread: once all volumes are connected, and, while one is
  // unreachable, at this interval to learn where it has moved.
  std::function<void()> on_started;
  std::function<Result<Exports>()> relocate;
  Nanos relocate_interval = 1s;

  bool is_measured(Nanos time) const { return window == nullptr || window->contains(time); }
};

// Percentiles are rounded up, by at most 1.6%.
struct Distribution {
  std::uint64_t count = 0;
  Nanos p50{}, p99{}, p999{}, max{};
};

struct LagReport {
  Distribution lag;
  Distribution newest_lag;
  std::uint64_t unknown = 0;  // Samples in which the site did not know its lag.
};

struct LoadCounts {
  std::uint64_t acknowledged = 0;
  std::uint64_t acknowledged_in_window = 0;
  std::uint64_t bytes = 0;       // Of acknowledged data writes.
  std::uint64_t errors = 0;      // Requests that the server answered with an error.
  std::uint64_t unanswered = 0;  // Writes submitted and never answered.
  std::uint64_t unsent = 0;      // Writes due on a volume that was unreachable or far behind.
  std::uint64_t reads = 0;
  std::uint64_t wrong_reads = 0;
  std::uint64_t cross_part_dependencies = 0;
  std::uint64_t disconnects = 0;
  std::uint64_t wraps = 0;  // Times that a volume was full, and was begun again.
};

inline constexpr std::pair<const char*, std::uint64_t LoadCounts::*> kLoadCounts[] = {
    {"acknowledged", &LoadCounts::acknowledged},
    {"acknowledged_in_window", &LoadCounts::acknowledged_in_window},
    {"bytes", &LoadCounts::bytes},
    {"errors", &LoadCounts::errors},
    {"unanswered", &LoadCounts::unanswered},
    {"unsent", &LoadCounts::unsent},
    {"reads", &LoadCounts::reads},
    {"wrong_reads", &LoadCounts::wrong_reads},
    {"cross_part_dependencies", &LoadCounts::cross_part_dependencies},
    {"disconnects", &LoadCounts::disconnects},
    {"wraps", &LoadCounts::wraps},
};

// Of the volumes that are at home on one host.
struct Outage {
  std::uint64_t failed_writes = 0;  // Refused, unanswered or unsent.
  Nanos longest{};  // From when such a write was due, until its volume answered a later one.
};

struct LoadReport : LoadCounts {
  double seconds = 0;
  double writes_per_second = 0;
  double bytes_per_second = 0;
  std::string first_error;
  Distribution latency;       // From when each write was due.
  Distribution service;       // From when it was submitted.
  Distribution read_latency;  // Of page reads, from when each was due.
  std::map<std::string, Distribution> by_host;
  std::map<std::string, Outage> outages;  // By host, of those that had any.
  std::vector<Distribution> by_second;    // By the second in which each write was due.
  std::map<std::string, LagReport> lag;   // By watched site.
};

// Blocks until the load ends. Faults met under way are counted in the report, not returned.
Result<LoadReport> run_load(const LoadOptions& options);

}  // namespace tidemark::workload
