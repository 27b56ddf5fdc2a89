// What page/page.js draws, as JSON. Private to the two: scripts use `tidemark status --json`.
#pragma once

#include <string>

#include "monitor/view.h"

namespace tidemark::monitor {

std::string page_data_of(const config::Config& config, const config::Node& node, const View& view,
                         const Timeline& timeline);

}  // namespace tidemark::monitor
