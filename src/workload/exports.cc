#include "workload/exports.h"

#include <filesystem>
#include <map>
#include <set>
#include <sstream>

#include "config/load.h"
#include "workload/system.h"

namespace tidemark::workload {
namespace {

constexpr Nanos kExportsTimeout = 5s;

std::string host_of(const std::string& uri) {
  constexpr std::string_view kKey = "socket=";
  const std::size_t socket = uri.find(kKey);
  const bool local = socket != std::string::npos;
  const std::size_t start = local ? socket + kKey.size() : uri.find("://") + 3;
  return uri.substr(start, uri.find(local ? '&' : '/', start) - start);
}

std::string percent_encode(const std::string& text) {
  std::string encoded;
  for (const unsigned char c : text) {
    const bool plain = std::isalnum(c) != 0 || std::string_view("/._-").contains(char(c));
    encoded += plain ? std::string(1, char(c)) : fmt::format("%{:02X}", c);
  }
  return encoded;
}

std::string uri_on(const config::Node& node, const std::string& volume, bool tcp) {
  const std::string name = percent_encode(volume);
  if (!tcp || !node.nbd_address) {
    return fmt::format("nbd+unix:///{}?socket={}", name, percent_encode(node.nbd_socket));
  }
  const auto& [host, port] = *node.nbd_address;
  return fmt::format("nbd://{}:{}/{}", host.contains(':') ? "[" + host + "]" : host, port, name);
}

// By volume: the socket or address at which the site says that it is served.
std::map<std::string, std::string> ask_site(const std::string& config_path,
                                            const std::string& site) {
  std::map<std::string, std::string> hosts;
  const Nanos deadline = boot_time() + kExportsTimeout;
  const auto on_line = [&](std::string_view line) {
    for (const Export& found : parse_exports(line).value_or(Exports{})) {
      hosts[found.volume] = found.host;
    }
  };
  // A site in trouble may have no answer, while most volumes are still at home.
  std::ignore = run_tidemark({"exports", "--config", config_path, "--site", site}, on_line,
                             [&] { return boot_time() > deadline; });
  return hosts;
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

Result<Exports> site_exports(const std::string& config_path, const std::string& site, bool tcp) {
  const auto config = config::load_config(config_path);
  TRY(config);
  if (!config->sites.contains(site)) return fail("{} has no site named {}", config_path, site);
  std::map<std::string, const config::Node*> node_at;
  for (const std::string& name : config->nodes_of(site)) {
    const config::Node& node = config->nodes.at(name);
    for (const bool by_tcp : {false, true}) {
      // Machines may all use the same socket path, which then names none of them.
      const auto [entry, fresh] = node_at.emplace(host_of(uri_on(node, "", by_tcp)), &node);
      if (!fresh && entry->second != &node) entry->second = nullptr;
    }
  }
  auto served_at = ask_site(config_path, site);
  Exports exports;
  for (const auto& [name, shard] : config->shards) {
    for (const config::Volume& volume : shard.volumes) {
      const config::Node* node = node_at[served_at[volume.name]];
      if (node == nullptr) node = &config->nodes.at(shard.home.at(site));
      exports.push_back({volume.name, uri_on(*node, volume.name, tcp), node->name});
    }
  }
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
