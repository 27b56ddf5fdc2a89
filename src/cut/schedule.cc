#include "cut/schedule.h"

#include <algorithm>

#include "cut/protocol.h"

namespace tidemark::cut {
namespace {

constexpr Nanos kLongestPeriod = 250ms;
constexpr Nanos kIdleAfter = 1s;
constexpr Nanos kPeriodPerNode = 200us;  // Bounds the leader's rate of messages.
constexpr Nanos kLeastNotice = 15ms;
constexpr Nanos kLongestExtraLead = 200ms;
constexpr int kCutsToShedLead = 400;
constexpr int kMostPeriodsBorrowed = 6;
constexpr int kCutsToRepay = 12;
constexpr Nanos kWidestUsableBound = 20ms;
constexpr int kChecksPerBound = 14;  // Machines that are slow to answer have wide bounds too.
constexpr Nanos kLongestCheck = 200us;
constexpr Nanos kPatientAfter = 15s;
constexpr Nanos kPatientRetry = 1s;

constexpr double kSlowShare = 0.008;  // Of replies held for over 1 ms: outside the p99.
constexpr double kFade = 0.9;

}  // namespace

Schedule::Schedule(const Options& options, Nanos now)
    : shortest_period_(options.period),
      uses_barriers_(options.method == Method::kBarrier),
      nodes_(options.site_nodes.size()),
      last_time_(now),
      last_write_(now),
      last_complete_(now),
      last_patient_(now) {}

void Schedule::note_write(Nanos now) {
  last_write_ = now;
  idle_ = false;
}

void Schedule::note_replies(std::uint32_t all, std::uint32_t slow) {
  if (idle_) return;
  recent_.replies += all;
  recent_.slow_replies += slow;
}

void Schedule::note_announced_late() {
  extra_lead_ = std::min({extra_lead_ + kLeastNotice, kLongestExtraLead, 32 * shortest_period_});
}

void Schedule::note_bounds(std::vector<Nanos> widths) {
  if (widths.empty()) return;
  widest_bound_ = std::clamp(std::ranges::max(widths), 0ns, kWidestUsableBound);
  const auto median = widths.begin() + std::ssize(widths) / 2;
  std::ranges::nth_element(widths, median);
  median_bound_ = *median;
}

Nanos Schedule::check_round(std::size_t members) const {
  return std::clamp(median_bound_ / kChecksPerBound, probe_spread(1), kLongestCheck) *
         static_cast<std::int64_t>(std::min(members, nodes_));
}

void Schedule::update_idleness(Nanos now) { idle_ = now - last_write_ > kIdleAfter; }

Nanos Schedule::period() const {
  const Nanos needed =
      std::max(kPeriodPerNode * static_cast<std::int64_t>(nodes_), period_for_holds_);
  return std::max(shortest_period_, idle_ ? kLongestPeriod : std::min(needed, kLongestPeriod));
}

Nanos Schedule::notice() const {
  return uses_barriers_ ? 0ns : kLeastNotice + widest_bound_ + probe_spread(nodes_);
}

// A large site takes long to tell. An idle one must be free to cut soon after its first write.
Nanos Schedule::lead() const {
  if (uses_barriers_ || idle_) return notice();
  return extra_lead_ + std::max(notice(), kPeriodPerNode * static_cast<std::int64_t>(nodes_) / 2);
}

Nanos Schedule::next_time() const {
  return replacement_time_.value_or(last_time_ + period() + borrowed_ / kCutsToRepay);
}

void Schedule::note_failed(Nanos now) {
  const Nanos time = std::max(now, last_time_) + std::max(lead(), kLeastNotice);
  const bool is_worth_it = time + kLeastNotice <= next_time();
  if (is_worth_it && !idle_ && borrowed_ < kMostPeriodsBorrowed * period()) {
    replacement_time_ = time;
  }
}

void Schedule::fit_period_to_holds(Nanos gap) {
  // A longer gap came before the load or the term did, and would inflate the next periods.
  const double seconds = to_seconds(std::min(gap, 2 * period()));
  if (recent_.replies > 0 && recent_.cuts > 0) {
    const double mean_period = recent_.seconds / recent_.cuts;
    const double needed = mean_period * recent_.slow_replies / recent_.replies / kSlowShare;
    period_for_holds_ = duration_cast<Nanos>(std::min(needed, 1.0) * 1s);
  }
  recent_ = {recent_.cuts * kFade + 1, recent_.seconds * kFade + seconds, recent_.replies * kFade,
             recent_.slow_replies * kFade};
}

Schedule::Next Schedule::take_next(Nanos now) {
  const Nanos time = std::max(next_time(), now + notice());
  replacement_time_.reset();
  borrowed_ = std::max(borrowed_ + period() - (time - last_time_), 0ns);
  if (!idle_) fit_period_to_holds(time - last_time_);
  last_time_ = time;
  extra_lead_ -= extra_lead_ / kCutsToShedLead;
  const bool patient =
      now - last_complete_ >= kPatientAfter && now - last_patient_ >= kPatientRetry;
  if (patient) last_patient_ = now;
  return {last_time_, patient};
}

}  // namespace tidemark::cut
