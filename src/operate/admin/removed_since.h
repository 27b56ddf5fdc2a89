// Asks a site for its config, which tells when each volume came and went.
#pragma once

#include "admin/desk.h"
#include "group/stays.h"

namespace tidemark::admin {

// Blank if the group has none yet.
Result<group::Edition> latest_edition(Desk& desk, const std::string& site);

}  // namespace tidemark::admin
