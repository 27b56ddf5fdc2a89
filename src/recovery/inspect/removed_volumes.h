// What is left of a database that has lost a volume is no whole image of it at an earlier point.
#pragma once

#include "config/config.h"
#include "group/stays.h"
#include "undo/history.pb.h"

namespace tidemark::inspect {

std::set<group::Removal> removed_since(const config::Config& config, const group::Edition& edition,
                                       const history::proto::Point& point);
std::string describe_removal(const group::Removal& removed);

}  // namespace tidemark::inspect
