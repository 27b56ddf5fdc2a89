// The part of "drill" that "promote --at" shares.
#pragma once

#include "cli/command.h"
#include "inspect/site_drill.h"

namespace tidemark::cli {

inline constexpr const char* kAtHelp =
    R"(Go back to "2027-01-05T09:30:00Z", "10min ago" or a cut's number)";

// For a promotion at a past time: finds its cut, has the nodes keep it, and says what is lost. No
// cut if the site is already the source at such a cut, and the promotion only has to be finished.
// A pledge stops the history for a while, so `check_promotable` comes before it.
Result<inspect::Reservation> reserve_point(Session& session, inspect::SiteDrill& drill,
                                           const std::string& at, bool is_pledge,
                                           const std::function<Status()>& check_promotable);

}  // namespace tidemark::cli
