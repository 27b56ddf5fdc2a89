// Points in time as an operator names them. A moment is the time since the Unix epoch.
#pragma once

#include <string>
#include <string_view>
#include <variant>

#include "base/result.h"
#include "base/units.h"

namespace tidemark::inspect {

enum class CutNumber : std::uint64_t {};
// A point of the history: the last that is no later than a moment, or exactly that of a cut.
using PointName = std::variant<Nanos, CutNumber>;

// A cut's number ("240"), or else a moment.
Result<PointName> parse_point_name(std::string_view text, Nanos now);
std::string format_point_name(const PointName& name);

// RFC 3339 with its zone ("2027-01-05T09:30:00Z"), or a duration before `now` ("10min ago").
Result<Nanos> parse_moment(std::string_view text, Nanos now);
std::string format_moment(Nanos moment);  // RFC 3339 in UTC, to the millisecond.

}  // namespace tidemark::inspect
