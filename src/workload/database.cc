#include "workload/database.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <map>

namespace tidemark::workload {
namespace {

constexpr double kMeanLogSectors = 2.55;  // With one 4 KiB page each, the mean write is 2.7 KB.
constexpr unsigned kMostLogSectors = 32;
constexpr double kHotShare = 0.3;
constexpr std::uint64_t kHotPages = 16;
// A data file grows by one stretch at a time, whose pages are written in scattered order.
constexpr std::uint64_t kStretchSectors = 2 * kMiB / kSector;
constexpr std::uint64_t kScatter = 197;  // Odd, so that it visits each page of a stretch once.

unsigned page_sectors(Mix mix) { return mix == Mix::kMail ? 8 : 64; }

}  // namespace

double mean_write_bytes(Mix mix) { return (kMeanLogSectors + page_sectors(mix)) * kSector / 2; }

std::vector<Database> plan_databases(const Exports& exports, double skew, unsigned parts) {
  std::map<std::string, std::vector<std::size_t>> volumes_of;
  std::map<std::string, std::size_t> hosts;
  for (std::size_t i = 0; i < exports.size(); ++i) {
    const std::string& name = exports[i].volume;
    auto& volumes = volumes_of[name.substr(0, name.find('.'))];
    volumes.insert(name.ends_with("log") ? volumes.begin() : volumes.end(), i);
    hosts.emplace(exports[i].host, hosts.size());
  }
  std::vector<Database> databases;
  for (const auto& [name, volumes] : volumes_of) {
    const std::size_t owner =
        hosts.size() >= parts ? hosts[exports[volumes.front()].host] : databases.size();
    databases.push_back({.name = name,
                         .log_volume = volumes.front(),
                         .data_volume = volumes.back(),
                         .part = static_cast<unsigned>(owner % parts)});
  }
  // The same databases are busy in every run, so that runs can be compared.
  std::ranges::sort(databases, {},
                    [](const Database& d) { return XXH3_64bits(d.name.data(), d.name.size()); });
  double total = 0;
  for (double rank = 1; Database & database : databases) {
    database.weight = std::pow(rank++, -skew);
    total += database.weight;
  }
  for (Database& database : databases) database.weight /= total;
  return databases;
}

Layout::Layout(const Database& database, std::uint64_t log_bytes, std::uint64_t data_bytes,
               const LoadOptions& options)
    : cursors_(database.cursors),
      log_sectors_(log_bytes / kSector),
      page_sectors_(page_sectors(options.mix)),
      overwrite_(options.overwrite) {
  if (database.log_volume == database.data_volume) {
    log_sectors_ = data_start_ = log_sectors_ / 4 / page_sectors_ * page_sectors_;
  }
  data_sectors_ = (data_bytes / kSector - data_start_) / page_sectors_ * page_sectors_;
  cursors_.log = std::max<std::uint64_t>(cursors_.log, kBeacon.sectors);
  // An earlier run may have had pages of another size.
  cursors_.data = (cursors_.data + kStretchSectors - 1) / kStretchSectors * kStretchSectors;
}

Extent Layout::next_log(Random& random) {
  const unsigned sectors = std::min(
      kMostLogSectors, 1 + std::geometric_distribution<unsigned>(1 / kMeanLogSectors)(random));
  if (cursors_.log + sectors > log_sectors_) {
    cursors_.log = kBeacon.sectors;
    ++wraps_;
  }
  cursors_.log += sectors;
  return {cursors_.log - sectors, sectors};
}

Extent Layout::next_page(Random& random) {
  if (overwrite_ && chance(random, kHotShare)) {
    return {data_start_ + random() % kHotPages * page_sectors_, page_sectors_};
  }
  if (cursors_.data >= data_sectors_) {
    cursors_.data = 0;
    ++wraps_;
  }
  std::uint64_t within = cursors_.data % kStretchSectors;
  const std::uint64_t stretch = cursors_.data - within;
  if (stretch + kStretchSectors <= data_sectors_) within = within * kScatter % kStretchSectors;
  cursors_.data += page_sectors_;
  return {data_start_ + stretch + within, page_sectors_};
}

Extent Layout::used_page(Random& random) const {
  const std::uint64_t used = std::min(cursors_.data, data_sectors_) / page_sectors_;
  return {data_start_ + random() % std::max(used, kHotPages) * page_sectors_, page_sectors_};
}

}  // namespace tidemark::workload
