// Takes shards that are away out of the cuts, and serves what a promotion then had to withhold.
// Each can be interrupted and run again. Without `is_confirmed` they only say what they would do.
#pragma once

#include "admin/desk.h"

namespace tidemark::admin {

using OnPlan = std::function<void(const std::vector<std::string>& chosen)>;

// No `shards`: all that hold the recovery point back.
Status detach(Desk& desk, std::vector<std::string> shards, bool is_confirmed,
              const OnPlan& on_plan = {});

// Releases the volumes of these databases that an unfinished carry-back or rollback holds.
using EndCarryBacks =
    std::function<Status(const status::SiteStatus&, const std::vector<std::string>&)>;

// No `databases`: all that `site`, a source, withholds. A database is attached whole or not at all.
// One that was left part old and part new is refused, unless it `takes_a_mix`.
Status attach(Desk& desk, const std::string& site, const std::vector<std::string>& databases,
              bool is_confirmed, bool takes_a_mix = false,
              const EndCarryBacks& end_carry_backs = {}, const OnPlan& on_plan = {});

// Returns once the site's record has none of these shards as a member. It is refused in an epoch
// after `seen`, if that is given.
Status dismiss(Desk& desk, const std::string& site, const std::vector<std::uint64_t>& shard_ids,
               const wire::Epoch& seen = {});

}  // namespace tidemark::admin
