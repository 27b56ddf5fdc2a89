// Which named snapshots a new config would end, in all or in part, by what it removes.
#pragma once

#include <set>

#include "status/site_status.h"

namespace tidemark::admin {

// Lines for a reload's plan, one for each snapshot of the site that loses a volume or a shard.
std::set<std::string> snapshots_ended_by(const config::Config& config, const std::string& site,
                                         const status::Answers& answers,
                                         const std::set<std::string>& removed_volumes);

}  // namespace tidemark::admin
