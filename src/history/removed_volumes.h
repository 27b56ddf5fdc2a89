// What is left of a database that has lost a volume is no whole image of it at an earlier point.
#pragma once

#include "config/config.h"
#include "group/stays.h"
#include "history/history.pb.h"

namespace tidemark::history {

std::set<group::Removal> removed_since(const config::Config& config, const group::Edition& edition,
                                       const proto::Point& point);
std::string describe_removal(const group::Removal& removed);

}  // namespace tidemark::history
