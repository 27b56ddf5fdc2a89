// Nodes of unlike versions, which need not understand each other.
#pragma once

#include <string>

#include "status/survey.h"

namespace tidemark::status {

// Who runs what, and what to do. Empty if all that answer run one version. `there` may be null.
std::string describe_unlike_versions(const Answers& here, const Answers* there);

}  // namespace tidemark::status
