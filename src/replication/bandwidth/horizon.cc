#include "bandwidth/horizon.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace tidemark::bandwidth {
namespace {

double knob(const char* name, double usual) { const char* v = getenv(name); return v ? atof(v) : usual; }
constexpr Nanos kMarkInterval = 2ms;
constexpr std::size_t kMostMarks = 1024;
constexpr Nanos kLeastQueue = 5ms;
constexpr Nanos kQueueMemory = 250ms;
const double kQueuedShareOfFullLink = knob("K_SHARE", 0.2);
constexpr Nanos kUsualMemory = 5s;
const double kSpanInRoundTrips = knob("K_SPAN", 1.15);
const Nanos kLeastStep = Nanos((long)(knob("K_STEP", 6) * 1e6));
const double kStretch = knob("K_STRETCH", 1.2);
constexpr double kMostStretch = 16;

// Moves an average towards `sample`, by the share of its memory that has passed.
void blend(double& average, double sample, Nanos passed, Nanos memory) {
  average += (sample - average) * std::min(to_seconds(passed) / to_seconds(memory), 0.25);
}

}  // namespace

void Horizon::note_written(std::uint64_t end, Nanos now) {
  if (end <= (marks_.empty() ? received_ : marks_.back().end)) return;
  if (!marks_.empty() && now - marks_.back().at < kMarkInterval) return void(marks_.back().end = end);
  if (marks_.size() == kMostMarks) marks_.pop_front();
  marks_.push_back({end, now});
}

void Horizon::note_received(std::uint64_t end, Nanos round_trip, Nanos now) {
  received_ = end;
  while (!marks_.empty() && marks_.front().end <= end) marks_.pop_front();

  const Nanos passed = now - std::exchange(received_at_, now);
  if (!least_round_trip_) usual_round_trip_s_ = to_seconds(round_trip);
  const Nanos least = *(least_round_trip_ = std::min(least_round_trip_.value_or(round_trip), round_trip));
  const bool has_queued = round_trip - least > std::max(kLeastQueue, least / 7);
  blend(queued_share_, has_queued ? 1 : 0, passed, kQueueMemory);
  blend(usual_round_trip_s_, to_seconds(round_trip), passed, kUsualMemory);
  if (std::exchange(has_held_, false) && !has_queued) {
    stretch_ = std::min(stretch_ * kStretch, kMostStretch);
  } else if (has_queued) {
    stretch_ = std::max(stretch_ / kStretch, 1.0);
  }
}

std::uint64_t Horizon::room(std::uint64_t sent) {
  if (queued_share_ < kQueuedShareOfFullLink || marks_.empty()) return UINT64_MAX;
  const double span_s = std::max(kSpanInRoundTrips * usual_round_trip_s_, to_seconds(*least_round_trip_ + 2 * kLeastStep));
  const Nanos until = marks_.front().at + Nanos(static_cast<std::int64_t>(stretch_ * span_s * 1e9));
  const auto beyond = std::ranges::upper_bound(marks_, until, {}, &Mark::at);
  if (beyond == marks_.end()) return UINT64_MAX;
  has_held_ = true;
  const auto unsent = std::ranges::upper_bound(marks_, sent, {}, &Mark::end);
  if (unsent >= beyond || unsent->at + kLeastStep > until) return 0;
  return std::prev(beyond)->end - sent;
}

}  // namespace tidemark::bandwidth
