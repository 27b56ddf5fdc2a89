// What a node needs in order to run as a system service.
#pragma once

#include <string>

#include "base/result.h"

namespace tidemark::setup {

inline constexpr const char* kServiceConfig = "/etc/tidemark/cluster.toml";

// If this is root with the service's config, becomes the service's user for good. Root may open
// what the node may not, and would leave files that the node cannot use.
Status become_service_user(const std::string& config_path);

// Tells the kernel that memory may be freed only through this process, and threads made later: its
// allocations then start no I/O. Does nothing outside systemd, whose unit grants the right.
void join_the_block_path();

// Makes `systemctl start` return. Does nothing outside systemd.
void announce_ready();

}  // namespace tidemark::setup
