// A view in Prometheus's text format. What is not known is left out, and never given as zero.
#pragma once

#include <string>

#include "monitor/view.h"

namespace tidemark::monitor {

std::string metrics_of(const config::Config& config, const config::Node& node, const View& view);

}  // namespace tidemark::monitor
