// Which of a standby's copies hold the most of each shard. No I/O.
#pragma once

#include <map>
#include <set>
#include <string>

#include "status/survey.h"

namespace tidemark::status {

// The nodes, by shard: those with the committed cut, or else with the latest image, as of a
// detached shard; and of them, those that keep the most earlier cuts. A shard with no image is left
// out.
std::map<std::string, std::set<std::string>> best_copies(const Answers& answers);

}  // namespace tidemark::status
