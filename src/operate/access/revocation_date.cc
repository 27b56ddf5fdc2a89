#include "access/revocation_date.h"

#include <algorithm>

namespace tidemark::access {

RevocationDate date_revocation(Nanos wall, const Canvass::Answers& answers) {
  std::int64_t latest_birth = 0;
  std::vector<std::int64_t> clocks;
  for (const auto& [node, reply] : answers.replies) {
    latest_birth = std::max(latest_birth, reply.born_unix_ms());
    if (reply.unix_ms() > 0) clocks.push_back(std::min(reply.unix_ms(), Nanos::max() / 1ms));
  }
  std::ranges::sort(clocks);
  const Nanos theirs = clocks.empty() ? wall : clocks[clocks.size() / 2] * 1ms;
  RevocationDate date{.ahead = std::max(wall - theirs, 0ns)};
  date.is_too_far_ahead = date.ahead > kMostSkew;
  date.unix_ms =
      std::max(latest_birth, (date.is_too_far_ahead ? theirs : theirs + date.ahead) / 1ms);
  return date;
}

}  // namespace tidemark::access
