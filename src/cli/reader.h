// A session for commands that only look, and so may run on a node's host with the node's key.
#pragma once

#include "cli/session.h"

namespace tidemark::cli {

// If the operator's certificate was asked for and is not here, a node's is used in its place.
Result<std::unique_ptr<Session>> open_to_read(const Target& target);

}  // namespace tidemark::cli
