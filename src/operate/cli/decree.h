// Gives a decree to the nodes of both sites; see access/decrees.h.
#pragma once

#include "access/canvass.h"
#include "cli/session.h"

namespace tidemark::cli {

access::Canvass::Answers canvass(Session& session, const std::vector<std::string>& nodes,
                                 const access::proto::Request& request);

// Signs it. Fails unless a node of the session's site has stored it. Reports the nodes that have
// not. `first` is told before the others, and is not expected to answer.
Result<access::Canvass::Answers> proclaim(Session& session, access::proto::Decree& decree,
                                          const std::string& first = "");

}  // namespace tidemark::cli
