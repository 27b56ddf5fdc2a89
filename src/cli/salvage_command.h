// What "salvage" and "rejoin" both tell the operator.
#pragma once

#include "cli/command.h"
#include "wire/common.pb.h"

namespace tidemark::cli {

// If `epoch` began at a past time, says which committed writes only the deposed `site` has.
void warn_of_rollback(const std::string& site, const wire::Epoch& epoch);

}  // namespace tidemark::cli
