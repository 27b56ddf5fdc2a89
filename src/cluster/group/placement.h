// Which nodes do what for one shard in one epoch. Does no I/O.
//
// Nothing else works out an owner. Which disks of a site hold the shard, whatever the epoch, is
// config::Config::copies_of. This is a view: it must not outlive what it is given.
#pragma once

#include <string>
#include <vector>

#include "config/config.h"
#include "wire/common.pb.h"

namespace tidemark::group {

class Placement {
 public:
  Placement(const config::Config& config, const wire::Epoch& epoch, const config::Shard& shard)
      : config_(config), epoch_(epoch), shard_(shard) {}

  // The one node of the source site that may serve it.
  const std::string& owner() const;
  // Its other copies in the source site. A promoted site keeps them current until the rejoin.
  std::vector<std::string> local_copies() const;
  // The one that is kept current for good. Empty unless the config asks for that.
  std::string lasting_copy() const;
  // Its copies in the other site, home first.
  std::vector<std::string> standby_copies() const;
  // The source site's other nodes, in the order in which they are asked to mirror it.
  std::vector<std::string> neighbours() const;
  // Those that keep the notes of its position.
  std::vector<std::string> peers() const;
  // Who votes on its owner beside its two copies: the same node, whichever of those owns it. In a
  // site of two it is in the other site.
  std::string third_voter() const;

 private:
  const config::Config& config_;
  const wire::Epoch& epoch_;
  const config::Shard& shard_;
};

// The peers of `shard` while `node` owns it: the first two of its neighbours.
std::vector<std::string> peers_of(const config::Config& config, const config::Shard& shard,
                                  const std::string& node);

}  // namespace tidemark::group
