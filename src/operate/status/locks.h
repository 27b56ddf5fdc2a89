// Which configs would end a locked snapshot on one node, by what that node says of its copies.
#pragma once

#include "base/result.h"
#include "config/config.h"
#include "status/admin.pb.h"

namespace tidemark::status {

// As the obstacle of a locked snapshot: the site's other copy was not seen to have it.
inline constexpr const char* kNotShared = "?";

// A volume cannot be removed, and a copy only goes while the other stays and has the snapshot. Once
// the source has accepted a config, it removes its volumes from every copy, whatever that says.
Status check_spares_locks(const config::Config& running, const config::Config& next,
                          const std::string& node, const admin::proto::NodeStatus& status,
                          bool is_accepted);

}  // namespace tidemark::status
