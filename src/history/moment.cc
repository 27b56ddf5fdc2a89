#include "history/moment.h"

#include <absl/time/time.h>

#include "config/quantity.h"

namespace tidemark::history {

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
    return fail(R"({} is not a time: write "2027-01-05T09:30:00Z" or "10min ago")",
                config::quote(text));
  }
  return fail("{} is in the future", config::quote(text));
}

std::string format_moment(Nanos moment) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixNanos(moment.count()),
                          absl::UTCTimeZone());
}

}  // namespace tidemark::history
