// What "salvage" and "rejoin" both tell the operator.
#pragma once

#include "cli/command.h"
#include "wire/common.pb.h"

namespace tidemark::cli {

// If `epoch` began at a past time, says which writes of the deposed `site` a salvage leaves out.
void warn_of_rollback(const std::string& site, const wire::Epoch& epoch);

}  // namespace tidemark::cli
