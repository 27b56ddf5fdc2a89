// One run of `tidemark rollback`: takes some databases back to a snapshot, by ordinary writes at
// the source, while the others run on. It waits at the desk.
//
//   step   | what                                              | after an interruption
//   -------|---------------------------------------------------|---------------------------------
//   plan   | reads what differs; checks room and disputes      | nothing has changed
//   halt   | stops the engines, and cuts off other clients     | they may connect again
//   keep   | awaits the last writes' commit; takes a snapshot  | the same
//   begin  | holds every volume, until the standby knows that  | they are refused, and not whole
//   pull   | moves what differs                                | the same
//   finish | hands the volumes back, under new names           | the same, for those that are left
//
// Running it again is always safe, to any snapshot.
#pragma once

#include "restore/pull.h"
#include "restore/rollback_plan.h"

namespace tidemark::restore {

struct RollbackEvents {
  std::function<Status(const RollbackPlan&)> confirm;  // An error ends the run.
  // On these nodes. They are to start again with the next, or when the run ends.
  std::function<Status(const std::set<std::string>&)> stop_engines;
  std::function<void()> start_engines;
};

// The desk has the source's etcd.
Status roll_back(admin::Desk& desk, const RollbackOrder& order, const RollbackEvents& events,
                 Meter& meter);

}  // namespace tidemark::restore
