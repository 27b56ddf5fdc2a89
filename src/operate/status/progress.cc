#include "status/progress.h"

namespace tidemark::status {
namespace {

constexpr Nanos kWindow = 10s;
constexpr Nanos kLeastGap = 200ms;  // Batches make anything shorter mere noise.
constexpr Nanos kLongestForecast = 24h * 365;

std::optional<Nanos> time_for(double bytes, double rate) {
  if (rate <= 0 || bytes / rate > to_seconds(kLongestForecast)) return std::nullopt;
  return std::chrono::duration_cast<Nanos>(std::chrono::duration<double>(bytes / rate));
}

double difference(std::uint64_t a, std::uint64_t b) {
  return static_cast<double>(a) - static_cast<double>(b);
}

}  // namespace

ProgressMeter::Sample ProgressMeter::sample_of(const Answers& answers) const {
  Sample sample{.at = answers.asked_at};
  for (const auto& [node, answer] : answers.nodes) {
    for (const admin::proto::ShardStatus& shard : answer.shards()) {
      if (const std::uint64_t bytes = shard.blocks().unknown_bytes(); bytes != 0) {
        sample.bytes_without_checksums[{node, shard.name()}] = bytes;
      }
      if (!shard.is_connected() || !config_.shards.contains(shard.name())) continue;
      Reading reading{shard.backlog_bytes(), shard.shipped_bytes(), shard.wire_bytes()};
      if (shard.has_compared()) {
        for (const config::Volume& volume : config_.shards.at(shard.name()).volumes) {
          reading.comparing_bytes += static_cast<double>(volume.size);
        }
        reading.uncompared_bytes = reading.comparing_bytes * (1 - shard.compared());
      }
      sample.readings[{node, shard.name()}] = reading;
    }
  }
  return sample;
}

std::optional<Nanos> ProgressMeter::checksums_left(const Sample& earlier, const Sample& later) {
  std::optional<Nanos> longest;
  for (const auto& [copy, bytes] : later.bytes_without_checksums) {
    const auto before = earlier.bytes_without_checksums.find(copy);
    if (before == earlier.bytes_without_checksums.end() || later.at - earlier.at < kLeastGap) {
      return std::nullopt;
    }
    const double rate = difference(before->second, bytes) / to_seconds(later.at - earlier.at);
    const auto left = time_for(static_cast<double>(bytes), rate);
    if (!left) return std::nullopt;
    longest = std::max(longest, left);
  }
  return longest;
}

Progress ProgressMeter::between(const Sample& earlier, const Sample& later) {
  double backlog = 0, comparing = 0, uncompared = 0;
  double drained = 0, shipped = 0, wire = 0, compared = 0;
  bool has_pair = false, is_shipper = false;
  for (const auto& [key, now] : later.readings) {
    backlog += static_cast<double>(now.backlog_bytes);
    comparing += now.comparing_bytes;
    uncompared += now.uncompared_bytes;
    // The backlog of a shard that fell silent or restarted has not been sent.
    const auto found = earlier.readings.find(key);
    if (found == earlier.readings.end() || found->second.wire_bytes > now.wire_bytes) continue;
    const Reading& before = found->second;
    has_pair = true;
    is_shipper |= now.wire_bytes > 0;
    drained += difference(before.backlog_bytes, now.backlog_bytes);
    shipped += difference(now.shipped_bytes, before.shipped_bytes);
    wire += difference(now.wire_bytes, before.wire_bytes);
    compared += before.uncompared_bytes - now.uncompared_bytes;
  }

  Progress progress{.checksums_left = checksums_left(earlier, later)};
  if (comparing > 0) progress.compared = 1 - uncompared / comparing;
  if (!has_pair || later.at - earlier.at < kLeastGap) return progress;
  const double seconds = to_seconds(later.at - earlier.at);
  progress.drain_rate = drained / seconds;
  if (is_shipper) {
    progress.shipped_rate = shipped / seconds;
    progress.wire_rate = wire / seconds;
  }
  if (comparing > 0) {
    progress.comparing_left = time_for(uncompared, compared / seconds);
  } else if (!is_shipper || shipped > 0) {  // Folding shrinks a backlog too, but not to nothing.
    progress.time_left = time_for(backlog, drained / seconds);
  }
  return progress;
}

Progress ProgressMeter::add(const Answers& answers) {
  Sample sample = sample_of(answers);
  while (samples_.size() > 1 && samples_[1].at + kWindow <= sample.at) samples_.pop_front();
  const Progress progress = between(samples_.empty() ? sample : samples_.front(), sample);
  // The first readings after a gap have nothing before them to go by.
  if (!sample.readings.empty() && !samples_.empty() && samples_.back().readings.empty()) {
    samples_.clear();
  }
  if (sample.readings.empty() && sample.bytes_without_checksums.empty()) {
    samples_.clear();
  } else if (samples_.empty() || samples_.back().at + kLeastGap <= sample.at) {
    samples_.push_back(std::move(sample));
  }
  return progress;
}

}  // namespace tidemark::status
