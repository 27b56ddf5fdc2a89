// Waits, at the desk, until other machines know what a source has done to a database's volumes.
#pragma once

#include "restore/rollback_plan.h"

namespace tidemark::restore {

// The site that commits the source's cuts. Before a rejoin, that is the source itself.
std::string standby_of(const config::Config& config, const RollbackPlan& plan);

// Until the standby's image has the part's journal up to there, with its volumes whole or not.
Status await_commit_of(admin::Desk& desk, const RollbackPlan& plan, const RollbackPart& part,
                       std::uint64_t journal_end, std::optional<bool> is_whole);

// A local copy that has missed the hold could get the writes from a mirror, and serve them.
Status await_bar_to_handover(admin::Desk& desk, const RollbackPlan& plan, const std::string& shard);

}  // namespace tidemark::restore
