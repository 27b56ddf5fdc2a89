// The mail databases: which volumes make one up, how busy it is, and where its writes go.
#pragma once

#include <cstdint>
#include <random>
#include <string>
#include <vector>

#include "workload/load.h"
#include "workload/manifest.h"

namespace tidemark::workload {

using Random = std::mt19937_64;

inline bool chance(Random& random, double share) {
  return std::bernoulli_distribution(share)(random);
}

struct Database {
  std::string name;
  std::size_t log_volume = 0;  // Indexes into the exports. They are equal if it has one volume.
  std::size_t data_volume = 0;
  double weight = 0;  // Its share of all writes.
  unsigned part = 0;
  Cursors cursors;
};

// Volumes whose names agree up to the first dot are one database. Busiest first.
std::vector<Database> plan_databases(const Exports& exports, const LoadOptions& options);

struct Extent {
  std::uint64_t sector = 0;
  unsigned sectors = 0;
};

// The first sector of a log volume, which other parts of the load read.
constexpr Extent kBeacon{0, 1};
constexpr std::uint64_t kLeastVolumeSize = kMiB;

// Chooses the places of one database's writes.
class Layout {
 public:
  Layout() = default;
  Layout(const Database& database, std::uint64_t log_bytes, std::uint64_t data_bytes,
         const LoadOptions& options, std::uint64_t max_write_bytes = UINT64_MAX);

  Extent next_log(Random& random, bool may_rewrite_tail = false);
  Extent next_page(Random& random);
  Extent used_page(Random& random) const;

  const Cursors& cursors() const { return cursors_; }
  std::uint64_t wraps() const { return wraps_; }

 private:
  Cursors cursors_;
  std::uint64_t log_sectors_ = 0;
  std::uint64_t data_start_ = 0;
  std::uint64_t data_sectors_ = 0;
  std::uint64_t max_write_sectors_ = 0;
  unsigned page_sectors_ = 0;
  double bulk_share_ = 0;
  bool overwrite_ = false;
  std::uint64_t wraps_ = 0;
};

}  // namespace tidemark::workload
