#include "workload/database.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

namespace tidemark::workload {
namespace {

constexpr unsigned kMostLogSectors = 32;
constexpr double kHotShare = 0.3;
constexpr std::uint64_t kHotPages = 16;
// A data file grows by one stretch at a time, whose pages are written in scattered order.
constexpr std::uint64_t kStretchSectors = 2 * kMiB / kSector;
constexpr std::uint64_t kScatter = 197;  // Odd, so that it visits each page of a stretch once.

void scale_to_one(std::vector<Database>& databases) {
  double total = 0;
  for (const Database& database : databases) total += database.weight;
  for (Database& database : databases) database.weight /= total;
}

// Makes the logs on the busiest database's host busier, until that host has its share.
void favour_one_host(std::vector<Database>& databases, const Exports& exports, const Mix& mix) {
  const std::string& host = exports[databases.front().log_volume].host;
  const auto share_of = [&](const Database& database) {
    const double logs = exports[database.log_volume].host == host ? 1 : 0;
    const double pages = exports[database.data_volume].host == host ? mix.page_share : 0;
    return database.weight * (logs + pages) / (1 + mix.page_share);
  };
  while (std::transform_reduce(databases.begin(), databases.end(), 0.0, std::plus(), share_of) <
         mix.busiest_host_share) {
    for (Database& database : databases) {
      if (exports[database.log_volume].host == host) database.weight *= 1.01;
    }
    scale_to_one(databases);
  }
  std::ranges::stable_sort(databases, std::greater(), &Database::weight);
}

}  // namespace

double mean_write_bytes(const Mix& mix) {
  constexpr double kMeanBulkSectors = (kLeastBulkSectors + kMaxWriteSectors) / 2.0;
  const double page = std::lerp(mix.page_sectors, kMeanBulkSectors, mix.bulk_share);
  return (kMeanLogSectors + mix.page_share * page) * kSector / (1 + mix.page_share);
}

std::vector<Database> plan_databases(const Exports& exports, const LoadOptions& options) {
  const unsigned parts = options.part.count;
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
  for (double rank = 1; Database & database : databases) {
    database.weight = std::pow(rank++, -options.skew);
  }
  scale_to_one(databases);
  favour_one_host(databases, exports, options.mix);
  return databases;
}

Layout::Layout(const Database& database, std::uint64_t log_bytes, std::uint64_t data_bytes,
               const LoadOptions& options, std::uint64_t max_write_bytes)
    : cursors_(database.cursors),
      log_sectors_(log_bytes / kSector),
      max_write_sectors_(max_write_bytes / kSector),
      page_sectors_(options.mix.page_sectors),
      bulk_share_(options.mix.bulk_share),
      overwrite_(options.overwrite) {
  if (database.log_volume == database.data_volume) {
    log_sectors_ = data_start_ = log_sectors_ / 4 / page_sectors_ * page_sectors_;
  }
  data_sectors_ = (data_bytes / kSector - data_start_) / page_sectors_ * page_sectors_;
  cursors_.log = std::max<std::uint64_t>(cursors_.log, kBeacon.sectors);
  // An earlier run may have had pages of another size.
  cursors_.data = (cursors_.data + kStretchSectors - 1) / kStretchSectors * kStretchSectors;
}

Extent Layout::next_log(Random& random, bool may_rewrite_tail) {
  if (may_rewrite_tail && overwrite_ && cursors_.log > kBeacon.sectors) --cursors_.log;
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
  if (bulk_share_ > 0 && chance(random, bulk_share_)) {
    const auto sectors = std::min<std::uint64_t>(
        std::uniform_int_distribution(kLeastBulkSectors, kMaxWriteSectors)(random),
        std::min(data_sectors_, max_write_sectors_));
    const std::uint64_t pages = (data_sectors_ - sectors) / page_sectors_ + 1;
    return {data_start_ + random() % pages * page_sectors_, static_cast<unsigned>(sectors)};
  }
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
