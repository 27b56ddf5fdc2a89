// Marks nodes as drained, so that they take no new copies, or ends that; see group/marks.h.
#pragma once

#include "admin/desk.h"

namespace tidemark::admin {

std::set<std::string> drained_nodes_in(const status::Answers& answers);

// Returns once the site's nodes that answer have it. The others get it from them.
Status mark_drained(Desk& desk, const std::string& site, const std::set<std::string>& nodes,
                    bool is_drained);

}  // namespace tidemark::admin
