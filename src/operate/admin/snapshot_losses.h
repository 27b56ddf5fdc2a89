// Which named snapshots a new config would end, in all or in part.
#pragma once

#include <set>

#include "status/site_status.h"

namespace tidemark::admin {

// Lines for a reload's plan, one for each snapshot of the site. `moved_shards` have a copy that the
// config gives up, perhaps on a node that is not asked.
std::set<std::string> snapshots_ended_by(const config::Config& config, const std::string& site,
                                         const status::Answers& answers,
                                         const std::set<std::string>& removed_volumes,
                                         const std::set<std::string>& moved_shards);

}  // namespace tidemark::admin
