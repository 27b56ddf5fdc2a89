// What an operator wants to know of the group, as seen from one site. No I/O; any thread.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "status/history_health.h"
#include "status/move_progress.h"
#include "status/observer.h"
#include "status/site_status.h"
#include "status/stall.h"
#include "status/whereabouts.h"

namespace tidemark::status {

struct Outlook {
  Observation seen;
  SiteStatus here;
  std::optional<SiteStatus> there;  // If the other site was asked.

  std::optional<Stall> stall;  // If it is a fault, it is also the first of `here.problems`.

  // From the source if it answers. Times are given only while the site is catching up or copying.
  Progress progress;
  std::optional<std::uint64_t> backlog_bytes;  // Unknown at a standby that the source cannot reach.
  std::optional<std::uint64_t> bandwidth_cap;  // Known only from the source. Zero: none.

  std::optional<std::size_t> mirrored_shards;  // Known only from the source.
  std::optional<Keeping> keeping;              // Known only from the standby.
  std::optional<HistoryHealth> history;        // Likewise. Its problems are among `here.problems`.

  // Whether the recovery point would go on after the loss of any one machine. Unknown if nothing
  // speaks against it but a site that was asked does not answer.
  std::optional<bool> survives_one_loss;
  std::vector<std::string> exposures;  // Why not.
  // The databases that no other host would serve by itself if theirs were lost now. Known only from
  // the source.
  std::optional<std::vector<std::string>> down_after_a_loss;

  std::vector<MoveProgress> moves;  // Of copies in this site.
  std::vector<admin::proto::Absence> absences;

  // At a source.
  std::map<std::string, Whereabouts> shards;
  std::size_t databases = 0;
  // These two also elsewhere: those that take no writes, and those of which nobody could tell.
  std::vector<std::string> unserved_databases;
  std::vector<std::string> unconfirmed_databases;
  bool may_be_down = false;  // Nor does the standby hear from the shards of some of the latter.
  // The lag if the standby still has its disks. Set, in place of the lag, while nobody hears them.
  std::optional<Nanos> unconfirmed_lag;
  bool has_no_standby = false;  // It was promoted, and the other site has not rejoined.

  std::optional<Nanos> newest_lag() const { return here.newest ? here.newest->lag : here.lag; }
  std::vector<std::string> left_behind() const {
    return here.newest ? here.newest->left_behind : std::vector<std::string>{};
  }
  bool is_service_unknown() const {
    return unserved_databases.empty() && !unconfirmed_databases.empty();
  }
  bool is_behind() const {
    return here.state == State::kCatchingUp || here.state == State::kCopying;
  }
};

// `seen.here` must have answers.
Outlook assess(const config::Config& config, const std::string& site, Observation seen);

// One sentence: can I fail over now, and what would I lose?
std::string headline(const Outlook& outlook);
std::string describe_survival(const Outlook& outlook);  // What the loss of one machine would do.
// What it costs to keep earlier cuts, and how long that can go on. Empty if none is kept.
std::string describe_keeping(const Outlook& outlook);
// "about 2 min left: ...", "not catching up: ...", or empty if there is nothing to catch up with.
std::string describe_progress(const Outlook& outlook);

// The values are the exit codes of the Monitoring Plugins' interface.
enum class Health { kOk = 0, kWarning = 1, kCritical = 2, kUnknown = 3 };
std::string_view to_string(Health health);

struct Verdict {
  Health health = Health::kOk;
  Problem reason;  // It has no text if all is well.
};
inline constexpr Nanos kPromisedLag = 30s;
Verdict judge(const Outlook& outlook, Nanos max_lag);

}  // namespace tidemark::status
