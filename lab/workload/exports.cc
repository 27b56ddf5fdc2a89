#include "workload/exports.h"

#include <filesystem>
#include <map>
#include <set>
#include <sstream>

#include "config/load.h"
#include "workload/system.h"

namespace tidemark::workload {
namespace {

constexpr Nanos kExportsTimeout = 30s;

std::string host_of(const std::string& uri) {
  constexpr std::string_view kKey = "socket=";
  const std::size_t socket = uri.find(kKey);
  const bool local = socket != std::string::npos;
  const std::size_t start = local ? socket + kKey.size() : uri.find("://") + 3;
  return uri.substr(start, uri.find(local ? '&' : '/', start) - start);
}

}  // namespace

Result<Exports> parse_exports(std::string_view text) {
  Exports exports;
  std::set<std::string> seen;
  std::istringstream lines{std::string(text)};
  int number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++number;
    std::string volume, uri, extra;
    std::istringstream(line) >> volume >> uri >> extra;
    if (volume.empty() || volume.starts_with('#')) continue;
    if (!uri.starts_with("nbd") || !uri.contains("://") || !extra.empty()) {
      return fail("line {} of the exports is not \"VOLUME NBD-URI\"", number);
    }
    if (!seen.insert(volume).second) {
      return fail("line {} of the exports names {} again", number, volume);
    }
    exports.push_back({volume, uri, host_of(uri)});
  }
  return exports;
}

Result<Exports> site_exports(const std::string& config_path, const std::string& site) {
  const auto config = config::load_config(config_path);
  TRY(config);
  std::string text;
  const Nanos deadline = boot_time() + kExportsTimeout;
  TRY(run_tidemark(
      {"exports", "--config", config_path, "--site", site},
      [&](std::string_view line) { text.append(line).append("\n"); },
      [&] { return boot_time() > deadline; }));
  auto exports = parse_exports(text);
  TRY(exports);
  // Machines may all use the same socket path, which then tells none of them apart.
  std::map<std::string, std::string> homes;
  for (const auto& [name, shard] : config->shards) {
    for (const config::Volume& volume : shard.volumes) homes[volume.name] = shard.home.at(site);
  }
  for (Export& found : *exports) found.host = homes[found.volume];
  return exports;
}

Result<Exports> image_files(const std::string& folder) {
  Exports exports;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(folder, error)) {
    const std::filesystem::path& path = entry.path();
    const bool suffixed = path.extension() == ".img" || path.extension() == ".raw";
    exports.push_back({suffixed ? path.stem() : path.filename(), path, folder});
  }
  if (error) return fail("cannot list {}: {}", folder, error.message());
  return exports;
}

}  // namespace tidemark::workload
