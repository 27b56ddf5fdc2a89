#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <boost/url/src.hpp>
#include <nlohmann/json.hpp>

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

struct Options {
  bool json = false;
  std::string node;
};

Status print_exports(const Invocation& invocation, const Options& options) {
  const auto opened = open_to_read(invocation);
  TRY(opened);
  Session& session = **opened;
  if (!options.node.empty() &&
      std::ranges::count(session.config().nodes_of(invocation.site), options.node) == 0) {
    return fail("site {} has no node \"{}\"", invocation.site, options.node);
  }
  auto all = nlohmann::ordered_json::array();
  const admin::SiteStatus status = session.look_at(invocation.site);
  if (status.state == admin::State::kUnreachable) {
    fmt::print(stderr, "tidemark: no node answers, so these are the shards' home nodes\n");
  }
  for (const auto& [name, shard] : session.config().shards) {
    std::string owner = shard.home.at(invocation.site);
    if (status.role == wire::Role::kSource) owner = wire::owner_of(status.epoch, name, owner);
    if (status.role == wire::Role::kDeposed && status.node_of_shard.contains(name)) {
      owner = status.node_of_shard.at(name);
    }
    if (!options.node.empty() && owner != options.node) continue;
    const config::Node& node = session.config().nodes.at(owner);
    for (const config::Volume& volume : shard.volumes) {
      std::string exported = volume.name;
      if (status.role == wire::Role::kDeposed ||
          (status.role == wire::Role::kSource &&
           std::ranges::binary_search(status.coverage.withheld_volumes, volume.name))) {
        exported += admin::kStaleSuffix;
      }
      const auto life = status.coverage.lives.find(exported);
      const std::string full_name =
          admin::export_name(exported, life == status.coverage.lives.end() ? "" : life->second);
      if (!options.json) fmt::print("{} {}\n", exported, uri_of(node, full_name));
      all.push_back({{"export", full_name},
                     {"uri", uri_of(node, full_name)},
                     {"volume", volume.name},
                     {"database", volume.database},
                     {"size_bytes", volume.size},
                     {"shard", name},
                     {"node", owner},
                     {"host", node.address.host},
                     {"in_use", status.fitness.exports_in_use.contains(exported)}});
    }
  }
  if (options.json) fmt::print("{}\n", all.dump());
  return {};
}

}  // namespace

void add_exports_command(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App& command = add_site_command(
      app, "exports", "List each volume with its NBD URI",
      [options](const Invocation& invocation) { return print_exports(invocation, *options); });
  command.add_flag("--json", options->json, "As a JSON array, with each one's database and node");
  command.add_option("--node", options->node, "Only those of this node");
}

}  // namespace tidemark::cli
