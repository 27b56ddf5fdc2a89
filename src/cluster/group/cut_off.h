// The line of a reload's plan for a running node that gets a new address. The node that says it may
// take a dead one for running, so the command must know the line too.
#pragma once

#include <fmt/format.h>

#include <string>

namespace tidemark::group {

inline std::string cutting_off(const std::string& node) {
  return fmt::format("cut off {}, which runs, until it is started at its new address", node);
}

}  // namespace tidemark::group
