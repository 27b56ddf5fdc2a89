// Asks a site which volumes a point of the history has lost to a reload.
#pragma once

#include "admin/desk.h"
#include "group/stays.h"

namespace tidemark::admin {

// Blank if the group has none yet.
Result<group::Edition> latest_edition(Desk& desk, const std::string& site);
Result<group::DatabaseOf> removed_since(Desk& desk, const std::string& site, std::uint64_t epoch,
                                        std::uint64_t cut);

}  // namespace tidemark::admin
