// Orders that no operator gives: each replaces a member or a third voter that stays away. Does no
// I/O.
//
// Invariant: such an order has the signatures of two nodes, the member that has missed the other
// and the successor. So one node's key can order nothing. See journal/decisions/healing.md.
#pragma once

#include "group/rosters.h"

namespace tidemark::group {

// Whether the site's second copies are kept current in its present role.
bool keeps_two_copies(const config::Config& config, const wire::SiteRecord& record,
                      const std::string& site);
// The shard's third voter, if it has one in that site. Or else the empty text.
std::string third_voter_in(const config::Config& config, const wire::Epoch& epoch,
                           const config::Shard& shard, const std::string& site);
bool holds_a_copy(const config::Config& config, const std::string& node);
// Whether a shard has it as a member or as its third voter.
bool is_counted_on(const config::Config& config, const wire::Epoch& epoch, const std::string& node);

// The shard's next roster, unsigned. `absent` is a member, or else the third voter.
Roster draft_rebuild(const config::Config& config, const wire::Epoch& epoch,
                     const config::Shard& shard, const std::string& absent,
                     const std::string& successor);
const std::string& successor_in(const Roster& rebuild);
std::string describe_rebuild(const Roster& rebuild);  // As an order, for people.

}  // namespace tidemark::group
