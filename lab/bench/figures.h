// What a scenario found, as a JSON tree. A key ends in its unit, which the text form goes by:
// _seconds, _bytes, _bytes_per_second or _share. Null is unknown.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "workload/load.h"

namespace tidemark::bench {

using Figures = nlohmann::ordered_json;

Figures figures_of(const workload::Distribution& times);
Figures figures_of(const workload::LoadReport& load);
Figures ratio(double part, double whole);  // Null if `whole` is zero.

std::string to_text(const Figures& figures);

}  // namespace tidemark::bench
