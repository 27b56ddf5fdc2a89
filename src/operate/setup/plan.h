// The short description of a new group, and the config that it stands for. No I/O.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace tidemark::setup {

struct SitePlan {
  std::string name;
  std::vector<std::string> hosts;       // One node each: SITE-0, SITE-1, ...
  std::vector<std::string> etcd_hosts;  // Default: three hosts, in as many racks, or the first.
};

// Hosts, of either site, that may fail together.
struct Rack {
  std::string name;
  std::vector<std::string> hosts;
};

// A raw file or block device on a source host that already holds a volume.
struct Adoption {
  std::string volume;
  std::string size;
  std::string host;
  std::string path;
};

struct Plan {
  std::string group;
  SitePlan source{"east"};
  SitePlan standby{"west"};
  std::vector<std::string> databases;  // Dealt out to the source's hosts in even runs, in order.
  std::size_t shards_per_host = 1;     // Fewer where a host has fewer databases.
  std::vector<Rack> racks;
  int source_copies = 2;  // One, where the source has only one host.
  std::string log_size;
  std::string data_size;
  std::vector<Adoption> adoptions;
  std::string data_dir = "/var/lib/tidemark";  // Each node and etcd member has a folder in it.
  std::uint16_t port = 7400;  // The next three are for etcd's clients, etcd's peers and HTTP.
  // Gives every node an http_address and writes Prometheus' targets, which were otherwise typed: 80
  // in journal/decisions/setup.md. config::Node says why it is off, and when to turn it on.
  bool serves_http = false;
  bool serves_nbds = false;  // The same for nbds_address, on the port after that.
  // Empty for the config's default.
  std::string journal_size;
  std::string save_size;
  std::string bandwidth_cap;
  std::string history_window;
  std::string history_size;
};

// The text of cluster.toml. It is not yet checked as a config. An item of the plan's lists may
// hold several words, and a word may be a range.
Result<std::string> write_out(Plan plan);

}  // namespace tidemark::setup
