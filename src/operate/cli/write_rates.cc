#include "cli/write_rates.h"

namespace tidemark::cli {
namespace {

constexpr Nanos kMemory = 10s;

}  // namespace

void WriteRates::follow(const config::Config& config, const access::Decrees& decrees,
                        const std::map<std::string, nbd::Usage>& usage, nbd::Server& server,
                        Nanos now) {
  Sample& sample = samples_.emplace_back(now);
  auto before = std::exchange(paces_, {});
  nbd::Paces by_volume;
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) {
      const auto used = usage.find(volume.name);
      if (used == usage.end()) continue;
      sample.written_bytes[volume.database] += used->second.writes.bytes;
      const auto limit = decrees.all().find({access::proto::Decree::WRITE_LIMIT, volume.database});
      if (limit == decrees.all().end() || limit->second.value() == 0) continue;
      auto& pace = before[volume.database];
      if (!pace || pace->rate() != limit->second.value()) {
        pace = std::make_shared<nbd::Pace>(limit->second.value());
      }
      by_volume[volume.name] = paces_[volume.database] = pace;
    }
  }
  server.set_paces(by_volume);
  while (samples_.size() > 2 && now - samples_.front().at > kMemory) samples_.pop_front();
}

void WriteRates::describe(admin::proto::Fitness& fitness) const {
  for (const auto& [database, pace] : paces_) {
    (*fitness.mutable_write_limits())[database] = pace->rate();
  }
  if (samples_.size() < 2) return;
  const auto& [began, earlier] = samples_.front();
  const double seconds = to_seconds(std::max<Nanos>(samples_.back().at - began, 1ms));
  for (const auto& [database, bytes] : samples_.back().written_bytes) {
    const std::uint64_t had =
        earlier.contains(database) ? std::min(earlier.at(database), bytes) : 0;
    (*fitness.mutable_written_bytes())[database] =
        static_cast<std::uint64_t>(static_cast<double>(bytes - had) / seconds);
  }
}

}  // namespace tidemark::cli
