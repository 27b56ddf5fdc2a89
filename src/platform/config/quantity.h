// Sizes, rates and durations as people write them: "64MiB", "300 MB/s", "35ms".
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/units.h"

namespace tidemark::config {

Result<std::uint64_t> parse_size(std::string_view text);
Result<std::uint64_t> parse_rate(std::string_view text);  // Bytes a second.
Result<Nanos> parse_duration(std::string_view text);      // May be negative.

// Rounded for reading: "1.5 GB", "82 ms", "4 min 10 s".
std::string format_size(std::uint64_t bytes);
std::string format_duration(Nanos time);

// A user's text for a message: in quotes, on one line, and cut short if it is long.
std::string quote(std::string_view text);

}  // namespace tidemark::config
