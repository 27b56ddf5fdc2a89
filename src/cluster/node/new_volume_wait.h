// The start of a volume that a reload has added to a database which has volumes in other shards,
// its kin. Commits may leave its own shard out, and then only the kin's hellos keep the standby
// from taking the rest of that database for the whole.
//
// Invariant: no client gets the volume until every owner of the rest runs on a config that has it,
// and etcd demands that config of any stand-in. So no write that depends on one of its own ships
// under an old hello. A silent owner is excused once all its standby copies have the config.
#pragma once

#include "group/lines.h"
#include "node/role.h"

namespace tidemark::node {

// In the shard's state, to be stored with the layout that first has the volume.
void note_new_volume(Copy& copy, const config::Volume& volume);

class NewVolumeWait {
 public:
  explicit NewVolumeWait(Copy& copy);

  void begin();  // Anew, whenever the state has gained volumes.
  void cancel();
  std::string why_refused(const std::string& volume) const;  // Empty if it is not.
  void describe(admin::proto::ShardStatus& status) const;

 private:
  std::vector<std::string> awaited_by(const std::string& volume) const;
  std::set<std::string> awaited() const;
  const std::string& owner_of(const std::string& shard) const;
  std::vector<std::string> standby_copies_of(const std::string& shard) const;
  bool is_informed(const std::string& shard) const;
  void ask();
  void ask_nodes();
  void demand_config(const std::string& shard);
  const group::proto::Version& own_config() const;

  Copy& copy_;
  std::set<std::string> informed_;  // Nodes.
  std::set<std::string> silent_;    // Nodes that were asked last, and gave no answer.
  std::set<std::string> demanded_;  // Shards whose key in etcd has this config.
  std::optional<group::Lines> lines_;
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::node
