#include "cli/reader.h"

#include <unistd.h>

namespace tidemark::cli {
namespace {

std::string identity_for(const Target& target, const config::Config& config) {
  const auto has_key = [&](const std::string& name) {
    return access(fmt::format("{}/{}.key", config.tls_dir, name).c_str(), F_OK) == 0;
  };
  if (target.identity != Target{}.identity || has_key(target.identity)) return target.identity;
  for (const auto& [name, node] : config.nodes) {
    if (has_key(name)) return name;
  }
  return target.identity;
}

}  // namespace

Result<std::unique_ptr<Session>> open_to_read(const Target& target) {
  auto config = load_site_config(target);
  TRY(config);
  const std::string identity = identity_for(target, *config);
  // A runtime listens if the config has its identity as a node, and the real node has that port.
  auto self = config->nodes.extract(identity);
  auto session = Session::open(std::move(*config), target.site, identity);
  if (session) (*session)->changing_config().nodes.insert(std::move(self));
  return session;
}

}  // namespace tidemark::cli
