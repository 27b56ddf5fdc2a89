#include "bandwidth/horizon.h"

#include <algorithm>
#include <utility>

namespace tidemark::bandwidth {
namespace {

constexpr Nanos kMarkInterval = 2ms;
constexpr std::size_t kMostMarks = 1024;
constexpr Nanos kLeastQueue = 5ms;
constexpr Nanos kQueueMemory = 250ms;
constexpr double kQueuedShareOfFullLink = 0.2;
constexpr Nanos kLeastMemory = 1500ms;  // A delay that outlasts a surge is a longer route.
constexpr Nanos kUsualMemory = 5s;
// Less leaves the link idle after a surge, and more overflows a queue of one round trip within it.
constexpr double kSpanInLeastTrips = 1.4;
constexpr double kSpanInUsualTrips = 1.05;
// The queue that it allows is shorter. A machine has paused, and its shard must catch up at once.
constexpr double kStallInSpans = 2;
constexpr Nanos kLeastStep = 4ms;    // Less is not worth a batch.
constexpr Nanos kLeastSlack = 12ms;  // Of a span, over a short round trip.
constexpr double kStretch = 1.1;
constexpr double kMostStretch = 16;

// Moves an average towards `sample`, by the share of its memory that has passed.
void blend(double& average, double sample, Nanos passed, Nanos memory) {
  average += (sample - average) * std::min(to_seconds(passed) / to_seconds(memory), 0.25);
}

}  // namespace

void Horizon::note_written(std::uint64_t end, Nanos now) {
  if (end <= (marks_.empty() ? received_ : marks_.back().end)) return;
  if (!marks_.empty() && now - marks_.back().at < kMarkInterval)
    return void(marks_.back().end = end);
  if (marks_.size() == kMostMarks) marks_.pop_front();
  marks_.push_back({end, now});
}

void Horizon::note_received(std::uint64_t end, Nanos round_trip, Nanos now) {
  received_ = end;
  while (!marks_.empty() && marks_.front().end <= end) marks_.pop_front();

  const double trip_s = to_seconds(round_trip);
  if (usual_s_ == 0) least_s_ = usual_s_ = next_least_s_ = trip_s;
  least_s_ = std::min(least_s_, trip_s);
  next_least_s_ = std::min(next_least_s_, trip_s);
  if (now - least_renewed_at_ >= kLeastMemory) {
    least_s_ = std::exchange(next_least_s_, trip_s);
    least_renewed_at_ = now;
  }
  const bool has_queued = trip_s - least_s_ > std::max(to_seconds(kLeastQueue), least_s_ / 7);
  const Nanos passed = now - std::exchange(received_at_, now);
  if (trip_s < kStallInSpans * span_s())
    blend(queued_share_, has_queued ? 1 : 0, passed, kQueueMemory);
  blend(usual_s_, trip_s, passed, kUsualMemory);

  const bool is_prompt = !has_queued || trip_s < (least_s_ + usual_s_) / 2;
  if (std::exchange(has_held_, false) && is_prompt) {
    stretch_ = std::min(stretch_ * kStretch, kMostStretch);
  } else if (!is_prompt && trip_s > usual_s_) {
    stretch_ = std::max(stretch_ / kStretch, 1.0);
  }
}

double Horizon::span_s() const {
  return std::max({kSpanInUsualTrips * usual_s_, kSpanInLeastTrips * least_s_,
                   least_s_ + to_seconds(kLeastSlack)});
}

std::uint64_t Horizon::room(std::uint64_t sent, Nanos unreceived_for) {
  if (to_seconds(unreceived_for) > kStallInSpans * span_s()) queued_share_ = 0;
  if (queued_share_ < kQueuedShareOfFullLink || marks_.empty()) return UINT64_MAX;
  const Nanos until = marks_.front().at + duration_cast<Nanos>(stretch_ * span_s() * 1s);
  const auto beyond = std::ranges::upper_bound(marks_, until, {}, &Mark::at);
  if (beyond == marks_.end()) return UINT64_MAX;
  has_held_ = true;
  const auto unsent = std::ranges::upper_bound(marks_, sent, {}, &Mark::end);
  if (unsent >= beyond || unsent->at + kLeastStep > until) return 0;
  return std::prev(beyond)->end - sent;
}

}  // namespace tidemark::bandwidth
