#include "workload/manifest.h"

#include <algorithm>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "workload/system.h"

namespace tidemark::workload {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LagSample, site, asked_at_boot_ns, answered_at_boot_ns, lag_ns,
                                   backlog_bytes, newest_lag_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StreamSummary, writes, xxh3)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Cursors, log, data)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Manifest, seed, run, part, parts, volumes, sizes, streams,
                                   cursors, lag_samples, lost_before)

namespace {
constexpr int kVersion = 1;
}

std::string Manifest::path(const std::string& folder) const {
  return fmt::format("{}/run-{}.part-{}.manifest", folder, run, part);
}

std::string Manifest::stream_path(const std::string& folder, std::size_t stream) const {
  return fmt::format("{}/run-{}.part-{}.stream-{}.writes", folder, run, part, stream);
}

Result<Manifest> parse_manifest(std::string_view text) try {
  const auto json = nlohmann::json::parse(text);
  if (const int version = json.at("load_record_version"); version != kVersion) {
    return fail("load record version {} is not understood; this build reads {}", version, kVersion);
  }
  Manifest manifest = json;
  if (manifest.run == 0 || manifest.run > kMaxRuns || manifest.parts > kMaxParts ||
      manifest.part >= manifest.parts || manifest.streams.size() > kMaxStreams ||
      manifest.volumes.size() > kMaxVolumes) {
    return fail("its run, part, streams or volumes are out of range");
  }
  return manifest;
} catch (const nlohmann::json::exception& error) {
  return fail("not a load record: {}", error.what());
}

Status write_manifest(const std::string& folder, const Manifest& manifest) {
  nlohmann::json json = manifest;
  json["load_record_version"] = kVersion;
  return write_file(manifest.path(folder), json.dump());
}

Result<std::vector<Manifest>> read_manifests(const std::string& folder) {
  std::vector<Manifest> manifests;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(folder, error)) {
    if (entry.path().extension() != ".manifest") continue;
    const auto text = read_file(entry.path());
    TRY(text);
    auto manifest = parse_manifest(*text);
    if (!manifest) return fail("{}: {}", entry.path().string(), manifest.error().message);
    manifests.push_back(std::move(*manifest));
  }
  if (error) return fail("cannot read the record {}: {}", folder, error.message());
  if (manifests.empty()) return fail("{} holds no record of a load that ended cleanly", folder);
  std::ranges::sort(manifests, {}, [](const Manifest& m) { return std::pair(m.run, m.part); });
  for (const Manifest& manifest : manifests) {
    if (manifest.seed != manifests[0].seed || manifest.volumes != manifests[0].volumes) {
      return fail("{} has another seed or other volumes than {}", manifest.path(folder),
                  manifests[0].path(folder));
    }
  }
  return manifests;
}

}  // namespace tidemark::workload
