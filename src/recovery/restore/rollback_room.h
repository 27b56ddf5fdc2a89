// The disk that one shard's part of a rollback takes, on each copy in both sites. While this lives,
// the nodes promise it to no other rollback, and to no new snapshot. Every call waits at the desk.
#pragma once

#include <deque>

#include "restore/rollback_plan.h"

namespace tidemark::restore {

class RollbackRoom {
 public:
  RollbackRoom(admin::Desk& desk, const std::string& shard);

  // In place of what it had. Fails if a copy that answers cannot spare it.
  Status reserve(const RollbackPart& part);

 private:
  admin::Desk& desk_;
  std::deque<history::Line> copies_;
};

}  // namespace tidemark::restore
