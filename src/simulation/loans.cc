#include "simulation/loans.h"

#include "node/witness.h"

namespace tidemark::simulation {

Callback<> Loans::take_own_disk(const std::string& node) {
  cluster_.machine(node).kill();
  std::set<std::string> unserved;
  for (const auto& [name, shard] : cluster_.config().shards) {
    if (shard.home.at(cluster_.source()) == node && !is_known_to_have_served(name)) {
      unserved.insert(name);
    }
  }
  return [this, node, unserved, own = cluster_.machine(node).disk().snapshot()] {
    for (const std::string& shard : unserved) {
      if (!is_known_to_have_served(shard)) continue;
      begun_in_epoch_[shard] = cluster_.oracle().epoch().number();
    }
    cluster_.hosts().restore(node, own);
    cluster_.hosts().start(node);
  };
}

bool Loans::began_on_a_lent_disk(const std::string& shard) const {
  const auto begun = begun_in_epoch_.find(shard);
  return begun != begun_in_epoch_.end() && begun->second == cluster_.oracle().epoch().number();
}

// No client sees a shard whose volumes are withheld, so etcd's note counts too.
bool Loans::is_known_to_have_served(const std::string& shard) const {
  const std::string key = node::note_key_of(shard);
  const auto stored = node::parse_note(key, cluster_.world().etcd(cluster_.source()).get(key));
  return cluster_.oracle().has_served(shard) ||
         (stored && stored->note.epoch() == cluster_.oracle().epoch().number());
}

}  // namespace tidemark::simulation
