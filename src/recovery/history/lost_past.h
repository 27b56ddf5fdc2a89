// Which snapshots and points a new config would end, by giving up the copies that have them.
#pragma once

#include <set>

#include "admin/reload.h"

namespace tidemark::history {

// Lines for a reload's plan. The desk has the new config. It asks the copies of each shard that
// loses one. What a silent copy has counts as had by no other.
std::set<std::string> past_lost_with_copies(admin::Desk& desk,
                                            const admin::ShardsAndNodes& given_up,
                                            const std::vector<std::string>& running_nodes);

}  // namespace tidemark::history
