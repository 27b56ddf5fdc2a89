#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <boost/url/src.hpp>

#include "cli/command.h"
#include "cli/reader.h"
#include "config/address.h"

namespace tidemark::cli {

std::string uri_of(const config::Node& node, const std::string& volume) {
  if (node.nbd_address) {
    const config::Address address = config::as_reached(*node.nbd_address, node);
    return fmt::format("nbd://{}/{}", config::format_address(address), volume);
  }
  constexpr auto kPathCharacters = boost::urls::unreserved_chars + '/';
  return fmt::format("nbd+unix:///{}?socket={}", volume,
                     boost::urls::encode(node.nbd_socket, kPathCharacters));
}

namespace {

Status print_exports(const Target& target) {
  const auto opened = open_to_read(target);
  TRY(opened);
  Session& session = **opened;
  const admin::SiteStatus status = session.look_at(target.site);
  if (status.state == admin::State::kUnreachable) {
    fmt::print(stderr, "tidemark: no node answers, so these are the shards' home nodes\n");
  }
  for (const auto& [name, shard] : session.config().shards) {
    std::string owner = shard.home.at(target.site);
    if (status.role == wire::Role::kSource) owner = wire::owner_of(status.epoch, name, owner);
    if (status.role == wire::Role::kDeposed && status.node_of_shard.contains(name)) {
      owner = status.node_of_shard.at(name);
    }
    const config::Node& node = session.config().nodes.at(owner);
    for (const config::Volume& volume : shard.volumes) {
      std::string exported = volume.name;
      if (status.role == wire::Role::kSource &&
          std::ranges::binary_search(status.coverage.withheld_volumes, volume.name)) {
        exported += admin::kStaleSuffix;
      }
      fmt::print("{} {}\n", exported, uri_of(node, exported));
    }
  }
  return {};
}

}  // namespace

void add_exports_command(CLI::App& app) {
  add_site_command(app, "exports", "List each volume with its NBD URI", print_exports);
}

}  // namespace tidemark::cli
