#include "simulator/loans.h"

#include "mirror/checked_file.h"
#include "notes/etcd_note.h"
#include "wire/owners.h"
#include "wire/pack.h"

namespace tidemark::simulator {

Callback<> Loans::take_own_disk(const std::string& node) {
  cluster_.machine(node).kill();
  std::set<std::string> unserved;
  for (const auto& [name, shard] : cluster_.config().shards) {
    if (shard.home.at(cluster_.source()) == node && !is_known_to_have_served(name)) {
      unserved.insert(name);
    }
  }
  return [this, node, unserved, before = cluster_.oracle().epoch(),
          own = cluster_.machine(node).disk().snapshot()] {
    // So does one that is handed over to the node meanwhile.
    const wire::Epoch& epoch = cluster_.oracle().epoch();
    for (const auto& [shard, owner] : epoch.moves()) {
      if (owner.node() == node && wire::supersedes(epoch, before, shard))
        begun_in_epoch_[shard] = epoch.number();
    }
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

// No client sees a shard whose volumes are withheld, so what its witnesses know counts too.
bool Loans::is_known_to_have_served(const std::string& shard) const {
  const std::string key = notes::note_key_of(shard);
  const auto stored = wire::parse_value<mirror::proto::StoredNote>(
      key, cluster_.world().etcd(cluster_.source()).get(key), notes::kStoredNoteFormat);
  const std::uint64_t epoch = cluster_.oracle().epoch().number();
  auto knows_its_beginning = [&](const std::string& node) {
    const fake::SparseFile* file = cluster_.machine(node).disk().peek("/data/notes");
    if (file == nullptr) return false;
    Bytes content(file->size(), '\0');
    file->read_synced(0, content);
    const auto notes =
        wire::unpack<mirror::proto::Notes>(Bytes(mirror::without_checksum(content).value_or("")));
    return notes && notes->beginnings().contains(shard) &&
           notes->beginnings().at(shard).epoch() == epoch;
  };
  return cluster_.oracle().has_served(shard) || (stored && stored->epoch() == epoch) ||
         std::ranges::any_of(cluster_.config().nodes_of(cluster_.standby()), knows_its_beginning);
}

}  // namespace tidemark::simulator
