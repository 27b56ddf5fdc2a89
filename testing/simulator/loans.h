// A node of the source runs on a wrong disk for a while. A shard that has never served cannot tell,
// and rightly begins there. The node's own disk is then an old one for that shard.
#pragma once

#include <map>
#include <set>
#include <string>

#include "simulator/cluster.h"

namespace tidemark::simulator {

class Loans {
 public:
  explicit Loans(Cluster& cluster) : cluster_(cluster) {}

  // Kills the node. What it gives puts the node's present disk back, and starts it.
  Callback<> take_own_disk(const std::string& node);
  bool began_on_a_lent_disk(const std::string& shard) const;
  void note_restored() { begun_in_epoch_.clear(); }

 private:
  bool is_known_to_have_served(const std::string& shard) const;

  Cluster& cluster_;
  std::map<std::string, std::uint64_t> begun_in_epoch_;  // By shard.
};

}  // namespace tidemark::simulator
