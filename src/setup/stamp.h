// The file DATA_DIR/owner, which ties a data folder to one node of one group. Names cannot: a trial
// and the real group may share them all. So it also lists the keys of the group's authority.
#pragma once

#include "base/result.h"
#include "config/config.h"

namespace tidemark::setup {

enum class Stamp { kOwn, kMissing, kDamaged };
struct Stamps {
  Stamp of_folder = Stamp::kMissing;
  Stamp of_shards = Stamp::kMissing;  // They may be on a disk of their own.
};

// Refuses another's folder. A stamp that is missing or damaged says nothing. Both calls block.
Result<Stamps> check_stamp(const config::Config& config, const config::Node& node);
// Durably makes the folder this node's.
Status stamp(const config::Config& config, const config::Node& node);

}  // namespace tidemark::setup
