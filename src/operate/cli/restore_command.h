// The work of `tidemark restore`, which `promote` also does for shards that it cannot bring to
// serve.
#pragma once

#include <set>

#include "cli/session.h"

namespace tidemark::cli {

struct RestoreOptions {
  std::string rate = "none";
  bool yes = false;
  bool without_standby = false;
  std::set<std::string> without_old_hosts;  // Nodes whose former machines are off.
  std::set<std::string> may_lose_on;  // Without `yes`: the nodes whose writes may be given up.
};

Status restore_shards(Session& session, const RestoreOptions& options);

}  // namespace tidemark::cli
