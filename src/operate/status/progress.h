// How fast a site is catching up, from how its nodes' answers move over the last few seconds.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "config/config.h"
#include "status/survey.h"

namespace tidemark::status {

// Each figure is absent unless it was measured. Rates are in bytes a second.
struct Progress {
  std::optional<double> shipped_rate;  // Before compression. Only a source knows these two.
  std::optional<double> wire_rate;
  std::optional<double> drain_rate;  // Negative while the backlog grows.
  std::optional<Nanos> time_left;    // Only while the backlog shrinks and nothing is compared.
  std::optional<double> compared;    // The share done, of the shards that are comparing checksums.
  std::optional<Nanos> comparing_left;
  std::optional<Nanos> checksums_left;  // Until the slowest copy of this site has them all.
};

class ProgressMeter {
 public:
  // `config` must outlive it.
  explicit ProgressMeter(const config::Config& config) : config_(config) {}
  Progress add(const Answers& answers);

 private:
  struct Reading {
    std::uint64_t backlog_bytes = 0;
    std::uint64_t shipped_bytes = 0;
    std::uint64_t wire_bytes = 0;
    double comparing_bytes = 0;
    double uncompared_bytes = 0;
  };
  struct Sample {
    Nanos at{};
    // Of connected shards, by node and shard: counters start anew where a shard moves.
    std::map<std::pair<std::string, std::string>, Reading> readings;
    std::map<std::pair<std::string, std::string>, std::uint64_t> bytes_without_checksums;
  };

  Sample sample_of(const Answers& answers) const;
  static std::optional<Nanos> checksums_left(const Sample& earlier, const Sample& later);
  static Progress between(const Sample& earlier, const Sample& later);

  const config::Config& config_;
  std::deque<Sample> samples_;
};

}  // namespace tidemark::status
