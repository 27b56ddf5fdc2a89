// What the loss of one rack would take from a shard. Does no I/O.
#pragma once

#include "config/config.h"
#include "wire/common.pb.h"

namespace tidemark::group {

// False if a name is empty.
bool share_a_rack(const config::Config& config, const std::string& a, const std::string& b);
// How many of the shard's copies would be lost together with that node.
std::ptrdiff_t copies_beside(const config::Config& config, const config::Shard& shard,
                             const std::string& node);
// Whether its third voter in that site is beside more of its copies than another node would be.
// Moves and rebuilds can leave it so, since a voter that a roster names stays.
bool has_misplaced_voter(const config::Config& config, const wire::Epoch& epoch,
                         const config::Shard& shard, const std::string& site);

}  // namespace tidemark::group
