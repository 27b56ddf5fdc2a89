// The file DATA_DIR/owner, which ties a data folder to one node of one group. Names cannot: a trial
// and the real group may share them all. So it also lists the keys of the group's authority.
#pragma once

#include "base/result.h"
#include "config/config.h"

namespace tidemark::setup {

// Refuses another's folder. One with no stamp passes. Both calls block.
Status check_stamp(const config::Config& config, const config::Node& node);
// Durably makes the folder this node's.
Status stamp(const config::Config& config, const config::Node& node);

}  // namespace tidemark::setup
