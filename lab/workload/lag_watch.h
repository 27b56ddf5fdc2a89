// Samples the lag that a site reports, for the report and for the checker's audit.
#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "workload/manifest.h"

namespace tidemark::workload {

// One line of `tidemark status --json`. Empty if it is anything else.
std::optional<LagSample> parse_lag_sample(const std::string& site, std::string_view line);

// Blocks until `ended` is set. Whenever the status command fails, that is one unknown sample.
std::vector<LagSample> watch_lag(const std::string& config_path, const std::string& site,
                                 Nanos interval, const std::atomic<bool>& ended);

}  // namespace tidemark::workload
