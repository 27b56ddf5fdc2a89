// What `tidemark-lab up` can be asked for. Sizes and rates go into the config as they are written.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "lab/link.h"

namespace tidemark::lab {

struct Options {
  int hosts = 4;
  std::optional<int> databases;  // Default: two for each host, and at least one for each shard.
  int standby_nodes = 2;
  int shards_per_host = 1;
  std::optional<int> racks;  // In each site. Each is a run of nodes.
  bool split = false;        // Puts each database's two volumes on different hosts.
  bool replicate = true;
  bool has_status_pages = false;
  std::string volume_size = "1GiB";
  std::string journal_size = "64MiB";
  std::optional<std::string> save_size;
  std::optional<std::string> disk_size;    // Gives each node a disk of its own: a tmpfs,
  std::optional<std::string> file_system;  // or a device with this on it.
  std::optional<std::string> bandwidth_cap;
  std::vector<std::string> settings;  // TABLE.KEY=VALUE, laid over the config last.
  LinkShape link;
};

}  // namespace tidemark::lab
