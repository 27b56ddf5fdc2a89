// A command may stall for any time between its plan and its order. So the order carries what the
// plan saw, and each node refuses it if that is no longer so. No I/O.
#pragma once

#include "base/result.h"
#include "status/admin.pb.h"

namespace tidemark::admin {

inline constexpr const char* kRolesHaveChanged =
    "the sites have changed roles since this command began";

// To be given its order.
proto::Request planned_in(const wire::Epoch& epoch);
// `now` is the status of the node that is to obey.
Status check_as_seen(const proto::Request& order, const proto::NodeStatus& now);

}  // namespace tidemark::admin
