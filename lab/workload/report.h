// The reports of the load and the checker, as one line of JSON or as text for people.
#pragma once

#include <string>

#include "workload/check.h"
#include "workload/load.h"

namespace tidemark::workload {

std::string to_json(const LoadReport& report);
std::string to_json(const CheckReport& report);
std::string to_text(const LoadReport& report);
std::string to_text(const CheckReport& report);

}  // namespace tidemark::workload
