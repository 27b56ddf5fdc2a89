// Has every node read its config file again, one at a time, in the order that keeps the standby's
// image and the recovery point. It can be interrupted and run again.
#pragma once

#include "admin/desk.h"

namespace tidemark::admin {

// The desk has the new config. No node changes unless all that answer accept their file.
Status reload(Desk& desk, bool may_remove, bool is_dry_run = false);

}  // namespace tidemark::admin
