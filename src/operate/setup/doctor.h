// Examines a group from this machine. It is safe beside running nodes: it gives no orders, and
// writes only one nameless file, to time the disk.
#pragma once

#include <string>

#include "config/config.h"
#include "setup/report.h"

namespace tidemark::setup {

// `identity` names a certificate. If it is a node's, this machine is examined as that node's host.
Report examine(config::Config config, const std::string& identity);

}  // namespace tidemark::setup
