#include <sys/un.h>

#include <cmath>

#include "config/address.h"
#include "config/quantity.h"
#include "config/sections.h"

namespace tidemark::config {
namespace {

Address read_reachable_address(const Field& field, Claims& claims) {
  Address address = field.address();
  if (is_wildcard(address)) {
    field.refuse("others connect to this address: name the host, not {}", address.host);
  }
  claims.port(address, address, field);
  return address;
}

std::optional<Address> read_listener(const Field& field, const Node& node, Claims& claims) {
  if (!field) return std::nullopt;
  Address address = field.address();
  claims.port(node.address, address, field);
  return address;
}

void read_paths(const Field& entry, Claims& claims, Node& node) {
  node.data_dir = entry["data_dir"].path();
  claims.path(node.address, node.data_dir, entry["data_dir"]);

  const Field socket = entry["nbd_socket"];
  node.nbd_socket = socket ? socket.path() : node.data_dir + "/nbd.sock";
  claims.path(node.address, node.nbd_socket, socket);
  if (node.nbd_socket.size() >= sizeof(sockaddr_un::sun_path)) {
    socket.refuse("{} has {} bytes, and a Unix socket's path at most {}: set a shorter nbd_socket",
                  quote(node.nbd_socket), node.nbd_socket.size(),
                  sizeof(sockaddr_un::sun_path) - 1);
  }
}

void read_clock(const Field& entry, Node& node) {
  if (const Field offset = entry["clock_offset"]) {
    node.clock_offset = offset.duration("-8760 h", "8760 h");
  }
  if (const Field drift = entry["clock_drift_ppm"]) {
    constexpr double kMostPpm = 100'000;
    node.clock_drift_ppm = drift.number();
    if (!(std::abs(node.clock_drift_ppm) <= kMostPpm)) drift.refuse("use -{0} to {0}", kMostPpm);
  }
}

}  // namespace

void read_sites(const Field& sites, Claims& claims, Config& config) {
  for (const Field& entry : sites.entries()) {
    Site site{.name = entry.checked_name(entry.key())};
    if (config.sites.size() == 2) return entry.refuse("a group has two sites: remove this third");
    entry.allow_only({"etcd"});
    for (const Field& member : entry["etcd"].elements()) {
      site.etcd.push_back(read_reachable_address(member, claims));
    }
    if (site.etcd.empty()) entry["etcd"].refuse("list the client addresses of the site's etcd");
    config.sites[entry.key()] = std::move(site);
  }
  if (config.sites.size() < 2) sites.refuse("a group has two sites: add a [sites.NAME] for each");
}

void read_node(const Field& entry, Claims& claims, Config& config) {
  Node node{.name = entry.checked_name(entry.key())};
  if (node.name == "operator" || node.name == "ca") {
    entry.refuse("{}.crt in tls_dir has another use: rename the node", node.name);
  }
  entry.allow_only({"site", "rack", "address", "data_dir", "nbd_socket", "nbd_address",
                    "nbds_address", "http_address", "clock_offset", "clock_drift_ppm"});
  node.site = entry["site"].one_of(names_in(config.sites), "a site");
  if (const Field rack = entry["rack"]) node.rack = rack.name();
  node.address = read_reachable_address(entry["address"], claims);
  node.nbd_address = read_listener(entry["nbd_address"], node, claims);
  node.nbds_address = read_listener(entry["nbds_address"], node, claims);
  node.http_address = read_listener(entry["http_address"], node, claims);
  read_paths(entry, claims, node);
  read_clock(entry, node);
  if (!entry.failed()) config.nodes[entry.key()] = std::move(node);
}

void read_nodes(const Field& nodes, Claims& claims, Config& config) {
  for (const Field& entry : nodes.entries()) {
    read_node(entry, claims, config);
    if (entry.failed()) return;
  }
}

}  // namespace tidemark::config
