// What a host can learn from the rest of its site while its own node is away. No I/O.
#pragma once

#include <set>
#include <string>

#include "status/survey.h"

namespace tidemark::devices {

// Those whose shard another node than `self` owns, and takes writes for. All of them, once
// the other site is the source.
std::set<std::string> volumes_served_elsewhere(const config::Config& config,
                                               const status::Answers& site,
                                               const std::string& self);

}  // namespace tidemark::devices
