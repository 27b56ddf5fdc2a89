#include "cut/schedule.h"

#include <algorithm>

#include "cut/protocol.h"

namespace tidemark::cut {
namespace {

constexpr Nanos kLongestPeriod = 250ms;
constexpr Nanos kIdleAfter = 1s;
constexpr Nanos kPeriodPerNode = 100us;  // Bounds the leader's rate of messages.
constexpr int kStepsPerPeriod = 5;       // Strides are multiples of such a step.
constexpr Nanos kLeastNotice = 5ms;
constexpr int kChecksPerBound = 14;  // Machines that are slow to answer have wide bounds too.
constexpr Nanos kLongestCheck = 200us;
constexpr Nanos kPatientAfter = 15s;
// A far host is part of no other cut, and the standby may miss one. That must not cost 30 s.
constexpr Nanos kPatientAfterIfFar = 7s;
constexpr Nanos kPatientRetry = 1s;
constexpr int kRoundTripsToVouch = 5;     // With a few checks that fail.
constexpr int kFarRoundTripsToVouch = 3;  // And to ship.

constexpr double kFade = 0.9;

}  // namespace

Schedule::Schedule(const Options& options, Nanos now)
    : configured_period_(options.period),
      nodes_(options.site_nodes.size()),
      last_write_(now),
      last_complete_(now),
      last_patient_(now) {}

void Schedule::note_write(Nanos now) {
  last_write_ = now;
  idle_ = false;
}

void Schedule::note_spending(const Spending& spending) {
  if (idle_) return;
  recent_.replies += spending.replies;
  recent_.slowed_by_holds += spending.slowed_by_holds;
  recent_.slowed_by_mirrors += spending.slowed_by_mirrors;
}

void Schedule::note_bounds(std::vector<Nanos> widths) {
  if (widths.empty()) return;
  const Nanos widest = std::ranges::max(widths);
  widest_bound_ = std::clamp(widest, 0ns, kPatientHold);
  far_bound_ = widest > kPatientHold ? std::min(widest, kWidestBound) : 0ns;
  const auto median = widths.begin() + std::ssize(widths) / 2;
  std::ranges::nth_element(widths, median);
  median_bound_ = *median;
}

void Schedule::note_outcome(Nanos now, bool is_complete) {
  if (is_complete) last_complete_ = now;
  if (!idle_) fit_stride_to_holds();
  idle_ = now - last_write_ > kIdleAfter;
}

Nanos Schedule::time_for_a_check() const {
  return std::clamp(median_bound_ / kChecksPerBound, probe_spread(1), kLongestCheck);
}

Nanos Schedule::check_round() const {
  const auto nodes = static_cast<std::int64_t>(nodes_);
  return std::min(time_for_a_check() * nodes, std::max(kPeriodPerNode * nodes, period() / 4));
}

Nanos Schedule::pace_checks(Nanos now, bool is_repeat) {
  const Nanos most = time_for_a_check() * static_cast<std::int64_t>(nodes_);
  repeats_done_at_ = std::clamp(repeats_done_at_, now, now + most);
  if (is_repeat) repeats_done_at_ += time_for_a_check();
  return repeats_done_at_ - now;
}

Nanos Schedule::time_for_the_farthest() const {
  return std::max(kRoundTripsToVouch * std::min(far_bound_, kWidestNearBound),
                  kFarRoundTripsToVouch * far_bound_);
}

Nanos Schedule::rounded_up(Nanos stride) const {
  const Nanos step = configured_period_ / kStepsPerPeriod;
  return (stride + step - 1ns) / step * step;
}

Nanos Schedule::idle_stride() const { return std::max(configured_period_, kLongestPeriod); }

Nanos Schedule::shortest_stride() const {
  const Nanos for_leader = rounded_up(kPeriodPerNode * static_cast<std::int64_t>(nodes_));
  return std::clamp(for_leader, crowding_.stretched(configured_period_), idle_stride());
}

void Schedule::fit_stride_to_holds() {
  recent_.cuts += 1;
  recent_.seconds += to_seconds(period());
  if (recent_.replies > 0) {
    const double mean_stride = recent_.seconds / recent_.cuts;
    const double allowed = share_for_holds(recent_.slowed_by_mirrors / recent_.replies);
    const double seconds = mean_stride * recent_.slowed_by_holds / recent_.replies / allowed;
    const Nanos needed =
        std::min(rounded_up(duration_cast<Nanos>(std::min(seconds, 1.0) * 1s)), idle_stride());
    // A member that is paused through a change loses its cuts, so the stride falls reluctantly.
    if (needed > stride_for_holds_ || needed < stride_for_holds_ * 4 / 5)
      stride_for_holds_ = needed;
  }
  recent_ = {recent_.cuts * kFade, recent_.seconds * kFade, recent_.replies * kFade,
             recent_.slowed_by_holds * kFade, recent_.slowed_by_mirrors * kFade};
}

void Schedule::draw(Nanos now, Nanos stride) {
  grid_ = {.from = now + kLeastNotice + widest_bound_ + probe_spread(nodes_),
           .stride = stride,
           .check_spread = check_round()};
}

const Grid& Schedule::restart(Nanos now, bool has_cuts) {
  draw(now, has_cuts ? period() : 0ns);
  return grid_;
}

std::optional<Grid> Schedule::revise(Nanos now) {
  if (!grid_.has_cuts()) return std::nullopt;
  const Nanos patient_after = far_bound_ > 0ns ? kPatientAfterIfFar : kPatientAfter;
  // The next must not void a far node's vouch, nor leave the others without cuts of their own.
  const Nanos length = far_bound_ > kFarRoundTrip ? 2 * far_bound_ + time_for_the_farthest() : 0ns;
  const bool is_patient = now - std::min(last_complete_, gap_since_) >= patient_after &&
                          now - last_patient_ >= length + kPatientRetry;
  const bool is_spread_stale = abs(check_round() - grid_.check_spread) > grid_.check_spread / 4;
  if (period() == grid_.stride && !is_patient && !is_spread_stale) return std::nullopt;
  if (grid_.patient > now) return std::nullopt;
  draw(now, period());
  if (is_patient) {
    last_patient_ = now;
    grid_.patient = grid_.first_after(now + std::max(kPatientHold, far_bound_) * 2);
  }
  return grid_;
}

}  // namespace tidemark::cut
