// Cuts whose member reaches the leader by way of the other site while it has no path of its own.
// Its bound is then two round trips of the link wide, so it is part of patient cuts only. A bound
// holds over any path, so a wrong guess costs only cuts.
#pragma once

#include <functional>

#include "cut/cuts.h"

namespace tidemark::source {

// `carriers` gives the other site's nodes, at each change of leader.
std::unique_ptr<cut::Cuts> start_far_cuts(env::Env env, cut::Options options,
                                          std::function<std::vector<std::string>()> carriers);

}  // namespace tidemark::source
