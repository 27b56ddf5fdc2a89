// What the promoted site has added to the group, as a deposed site's answers show it.
#pragma once

#include <set>
#include <string>

#include "status/survey.h"

namespace tidemark::status {

// The shards that the promotion did not know, and that no node of the deposed `site` has served.
// One that a silent node may have is not among them.
std::set<std::string> shards_added_since(const config::Config& config, const std::string& site,
                                         const Answers& answers);

}  // namespace tidemark::status
