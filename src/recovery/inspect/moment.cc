#include "inspect/moment.h"

#include <absl/time/time.h>

#include <charconv>

#include "config/quantity.h"

namespace tidemark::inspect {

Result<Nanos> parse_moment(std::string_view text, Nanos now) {
  constexpr std::string_view kAgo = " ago";
  if (text.ends_with(kAgo)) {
    const auto age = config::parse_duration(text.substr(0, text.size() - kAgo.size()));
    TRY(age);
    if (*age >= 0ns) return now - *age;
  } else if (absl::Time time;
             absl::ParseTime(absl::RFC3339_full, std::string(text), &time, nullptr)) {
    if (const Nanos moment{absl::ToUnixNanos(time)}; moment <= now) return moment;
  } else {
    return fail(R"({} is not a time: write "2027-01-05T09:30:00Z", "10min ago" or a cut's number)",
                config::quote(text));
  }
  return fail("{} is in the future", config::quote(text));
}

Result<PointName> parse_point_name(std::string_view text, Nanos now) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error == std::errc{} && end == text.end()) return CutNumber{number};
  return parse_moment(text, now);
}

std::string format_point_name(const PointName& name) {
  const Nanos* moment = std::get_if<Nanos>(&name);
  return moment != nullptr ? format_moment(*moment)
                           : fmt::format("cut {}", std::to_underlying(std::get<CutNumber>(name)));
}

std::string format_moment(Nanos moment) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixNanos(moment.count()),
                          absl::UTCTimeZone());
}

}  // namespace tidemark::inspect
