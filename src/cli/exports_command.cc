#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <boost/url/src.hpp>

#include "cli/command.h"
#include "config/address.h"

namespace tidemark::cli {
namespace {

std::string uri_of(const config::Node& node, const std::string& volume) {
  if (node.nbd_address) {
    return fmt::format("nbd://{}/{}", config::format_address(*node.nbd_address), volume);
  }
  constexpr auto kPathCharacters = boost::urls::unreserved_chars + '/';
  return fmt::format("nbd+unix:///{}?socket={}", volume,
                     boost::urls::encode(node.nbd_socket, kPathCharacters));
}

Status print_exports(const Target& target) {
  const auto config = load_site_config(target);
  TRY(config);
  for (const auto& [name, shard] : config->shards) {
    const config::Node& home = config->nodes.at(shard.home.at(target.site));
    for (const config::Volume& volume : shard.volumes) {
      fmt::print("{} {}\n", volume.name, uri_of(home, volume.name));
    }
  }
  return {};
}

}  // namespace

void add_exports_command(CLI::App& app) {
  add_site_command(app, "exports", "List each volume with its NBD URI", print_exports);
}

}  // namespace tidemark::cli
