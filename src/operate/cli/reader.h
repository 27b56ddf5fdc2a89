// A session for commands that only look, and so may run on a node's host with the node's key.
#pragma once

#include "cli/session.h"

namespace tidemark::cli {

// The stall grace of such a command: a monitor that runs it commonly waits 10 s in all.
inline constexpr Nanos kReadersGrace = 3s;

std::vector<std::string> nodes_with_keys(const config::Config& config);  // On this host.
// It may have the identity of a node that is running.
Result<std::unique_ptr<Session>> open_beside_node(config::Config config, const std::string& site,
                                                  const std::string& identity);
// If the operator's certificate was asked for and is not here, a node's is used in its place.
std::string identity_for(const Invocation& invocation, const config::Config& config);
Result<std::unique_ptr<Session>> open_to_read(const Invocation& invocation);

}  // namespace tidemark::cli
