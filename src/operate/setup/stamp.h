// The file DATA_DIR/owner, which ties a data folder to one node of one group. Names cannot: a trial
// and the real group may share them all. So it also lists the keys of the group's authority.
// Each store in it has a stamp too, with a random id of the data folder; see store/stamp.h.
#pragma once

#include <map>
#include <set>

#include "base/result.h"
#include "config/config.h"

namespace tidemark::setup {

enum class Stamp { kOwn, kMissing, kDamaged };
struct Stamps {
  Stamp of_folder = Stamp::kMissing;
  Stamp of_shards = Stamp::kMissing;  // They may be on a disk of their own.
  std::string folder_id;              // Empty if it has none yet.
  // By shard, the stores that are not known to have been made in this folder. One from another
  // folder under the same authority counts as kMissing.
  std::map<std::string, Stamp> of_other_stores;
  std::set<std::string> older_stores;  // From a release that stamped no store.
};

// Refuses another's folder. A stamp that is missing or damaged says nothing. Both calls block.
Result<Stamps> check_stamp(const config::Config& config, const config::Node& node);
// Durably makes the folder and its stores this node's. Gives the folder's id.
Result<std::string> stamp(const config::Config& config, const config::Node& node);

}  // namespace tidemark::setup
