// If both copies of a shard are opened again at once, neither knows what the other lacks. So a
// standby's nodes take a config in turns, and no two of one turn hold the same shard.
#pragma once

#include "status/survey.h"

namespace tidemark::admin {

// Of the nodes that answered, by what they hold now and what `next` gives them.
std::vector<std::vector<std::string>> reload_turns(const config::Config& next,
                                                   const status::Answers& standby);

}  // namespace tidemark::admin
