// Volumes that a node's file system cannot hold at their configured size. One of them would stop
// its whole shard, so the node runs as if the config had not yet added or grown it, and says so.
#pragma once

#include <vector>

#include "config/config.h"
#include "env/disk.h"
#include "status/admin.pb.h"

namespace tidemark::node {

struct UnfitVolume {
  std::string shard;
  std::string name;
  std::uint64_t size = 0;
  std::uint64_t kept_size = 0;  // Zero: it is left out.
  std::string problem;

  bool operator==(const UnfitVolume& other) const {
    return name == other.name && size == other.size;
  }
};
using UnfitVolumes = std::vector<UnfitVolume>;

// Blocks. A volume is never given less than it has on the disk, or in `running`, if there is one.
UnfitVolumes find_unfit(env::Disk& disk, const config::Config* running, const config::Config& next,
                        const std::string& node);
config::Config without(const UnfitVolumes& unfit, config::Config config);
void describe_unfit(const UnfitVolumes& unfit, const std::string& site,
                    admin::proto::NodeStatus& status);

}  // namespace tidemark::node
