// A promotion by 0.2.0 withheld half a rollback, but did not note why. All that is left to tell is
// the rollback's undo snapshot. An owner that has it notes the rollback itself, but it may be on
// other copies alone.
#pragma once

#include "admin/desk.h"

namespace tidemark::restore {

// Fails if one of these databases may be such a half. None: all that `site` withholds.
Status check_no_unmarked_rollback(admin::Desk& desk, const std::string& site,
                                  const std::vector<std::string>& databases);

}  // namespace tidemark::restore
