// What one part of one run says of itself (docs/formats/load-record.md). It is written last, so a
// part that has a manifest is complete.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace tidemark::workload {

// Set by the fields of a WriteId, and by Write::volume.
constexpr unsigned kMaxRuns = 31;
constexpr unsigned kMaxParts = 128;
constexpr unsigned kMaxStreams = 16;
constexpr unsigned kMaxVolumes = 65536;

struct LagSample {
  std::string site;
  std::int64_t asked_at_boot_ns = 0;
  std::int64_t answered_at_boot_ns = 0;
  std::int64_t lag_ns = -1;  // Negative: unknown.
  std::uint64_t backlog_bytes = 0;
  std::int64_t newest_lag_ns = -1;
};

struct StreamSummary {
  std::uint64_t writes = 0;
  std::uint64_t xxh3 = 0;
};

// How many sectors of a database's two areas have been used, so that a later run goes on there.
struct Cursors {
  std::uint64_t log = 0;
  std::uint64_t data = 0;
};

struct Manifest {
  std::uint64_t seed = 0;
  unsigned run = 1;
  unsigned part = 0;
  unsigned parts = 1;
  std::vector<std::string> volumes;            // Of all parts, sorted.
  std::map<std::string, std::uint64_t> sizes;  // Of this part's volumes.
  std::vector<StreamSummary> streams;
  std::map<std::string, Cursors> cursors;  // By database.
  std::vector<LagSample> lag_samples;
  // Acknowledged writes of earlier runs that were missing as this one began. Negative: unknown.
  std::int64_t lost_before = -1;

  std::string path(const std::string& folder) const;
  std::string stream_path(const std::string& folder, std::size_t stream) const;
};

Result<Manifest> parse_manifest(std::string_view text);
Status write_manifest(const std::string& folder, const Manifest& manifest);

// At least one, in order of run and part, and all of the same seed and volumes.
Result<std::vector<Manifest>> read_manifests(const std::string& folder);

}  // namespace tidemark::workload
