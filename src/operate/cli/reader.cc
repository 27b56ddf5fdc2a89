#include "cli/reader.h"

#include <unistd.h>

namespace tidemark::cli {
namespace {

bool has_key(const config::Config& config, const std::string& name) {
  return access(fmt::format("{}/{}.key", config.tls_dir, name).c_str(), F_OK) == 0;
}

}  // namespace

std::string identity_for(const Invocation& invocation, const config::Config& config) {
  if (invocation.identity != Invocation{}.identity || has_key(config, invocation.identity))
    return invocation.identity;
  const std::vector<std::string> nodes = nodes_with_keys(config);
  return nodes.empty() ? invocation.identity : nodes.front();
}

std::vector<std::string> nodes_with_keys(const config::Config& config) {
  std::vector<std::string> nodes;
  for (const auto& [name, node] : config.nodes) {
    if (has_key(config, name)) nodes.push_back(name);
  }
  return nodes;
}

// A runtime listens if the config has its identity as a node, and the real node has that port.
Result<std::unique_ptr<Session>> open_beside_node(config::Config config, const std::string& site,
                                                  const std::string& identity) {
  auto self = config.nodes.extract(identity);
  auto session = Session::open(std::move(config), site, identity);
  if (session) (*session)->changing_config().nodes.insert(std::move(self));
  return session;
}

Result<std::unique_ptr<Session>> open_to_read(const Invocation& invocation) {
  const auto file = load_site_file(invocation);
  TRY(file);
  auto session =
      open_beside_node(file->config, invocation.site, identity_for(invocation, file->config));
  TRY(session);
  TRY((*session)->take_group_config(*file, invocation.config_path, kReadersGrace));
  return session;
}

}  // namespace tidemark::cli
