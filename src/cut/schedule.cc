#include "cut/schedule.h"

#include <algorithm>

#include "cut/protocol.h"

namespace tidemark::cut {
namespace {

constexpr Nanos kLongestPeriod = 250ms;
constexpr Nanos kIdleAfter = 1s;
constexpr Nanos kPeriodPerNode = 200us;  // Bounds the leader's rate of messages.
constexpr Nanos kLeastNotice = 15ms;
constexpr Nanos kWidestUsableBound = 20ms;
constexpr Nanos kPatientAfter = 15s;
constexpr Nanos kPatientRetry = 1s;

// Replies wait longer than this in one part in kLongHoldShare of the time: outside the p99.
constexpr Nanos kLongHold = 1ms;
constexpr int kLongHoldShare = 125;

}  // namespace

Schedule::Schedule(Nanos shortest_period, std::size_t nodes, Nanos now)
    : shortest_period_(shortest_period),
      nodes_(nodes),
      last_time_(now),
      last_write_(now),
      last_complete_(now),
      last_patient_(now) {}

void Schedule::note_write(Nanos now) {
  last_write_ = now;
  idle_ = false;
}

void Schedule::note_widest_bound(Nanos width) {
  widest_bound_ = std::clamp(width, 0ns, kWidestUsableBound);
}

void Schedule::update_idleness(Nanos now) { idle_ = now - last_write_ > kIdleAfter; }

Nanos Schedule::period() const {
  const Nanos needed = std::max(kPeriodPerNode * static_cast<std::int64_t>(nodes_),
                                (widest_bound_ - kLongHold) * kLongHoldShare);
  return std::max(shortest_period_, idle_ ? kLongestPeriod : std::min(needed, kLongestPeriod));
}

Nanos Schedule::notice() const { return kLeastNotice + widest_bound_ + probe_spread(nodes_); }

Schedule::Next Schedule::take_next(Nanos now) {
  last_time_ = std::max(last_time_ + period(), now + notice());
  const bool patient =
      now - last_complete_ >= kPatientAfter && now - last_patient_ >= kPatientRetry;
  if (patient) last_patient_ = now;
  return {last_time_, patient};
}

}  // namespace tidemark::cut
