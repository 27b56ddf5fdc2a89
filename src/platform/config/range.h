// Ranges of numbered names, such as "db000..db006".
#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace tidemark::config {

// Every name of the range, with both its ends. Text with no ".." stands for itself.
Result<std::vector<std::string>> expand_range(const std::string& text);

}  // namespace tidemark::config
