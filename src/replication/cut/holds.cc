#include "cut/holds.h"

#include <algorithm>
#include <bit>

#include "cut/protocol.h"

namespace tidemark::cut {
namespace {

constexpr Nanos kLeastLateness = 200us;
constexpr Nanos kMostLateness = 500us;
constexpr Nanos kTimerPadding = 15us;  // Timers run on another clock, which may be slewed.
constexpr Nanos kDrift = 1us;
constexpr std::size_t kBuckets = 16;
constexpr Nanos kLeastStep = 50us;
constexpr int kFallsInARise = 9;

std::size_t bucket_of(Nanos held) {
  const auto micros = std::chrono::ceil<std::chrono::microseconds>(std::max<Nanos>(held, 1ns));
  return std::min<std::size_t>(std::bit_width<std::uint64_t>(micros.count() - 1), kBuckets - 1);
}

}  // namespace

Holds::Holds(env::Env env, Nanos limit, Budget& budget, Callback<Ticket> on_release)
    : env_(env),
      limit_(limit),
      budget_(budget),
      on_release_(std::move(on_release)),
      timer_(env.loop.timer([this] { on_timer(); })),
      histogram_(kBuckets) {}

Nanos Holds::longest_allowed(bool patient, Nanos round_trip) const {
  const Nanos lateness = std::max(2 * mean_lateness_, peak_lateness_ * 9 / 8);
  return (patient ? std::clamp(2 * round_trip, kPatientHold, 2 * kWidestBound) : limit_) -
         kTimerPadding - kDrift - std::clamp(lateness, kLeastLateness, kMostLateness);
}

// No margin would have covered a later timer, so counting more of it would only cost cuts.
void Holds::note_lateness(Nanos lateness) {
  mean_lateness_ += (std::clamp(lateness, 0ns, kMostLateness) - mean_lateness_) / 16;
  peak_lateness_ -= peak_lateness_ / 256;
  if (lateness <= kMostLateness) peak_lateness_ = std::max(peak_lateness_, lateness);
}

void Holds::note_ready(Nanos took) {
  const Nanos rise = std::max(harmless_length_ / 32, kLeastStep);
  harmless_length_ += took > harmless_length_ ? rise : -rise / kFallsInARise;
}

void Holds::add(const Gate& owner, Ticket ticket, Nanos now, Nanos until, Callback<> reply) {
  const bool is_harmless = until - time_of(ticket) <= harmless_length_;
  held_.push_back({&owner, ticket, now, until, is_harmless, std::move(reply)});
  if (!timer_->is_set() || until < timer_due_) set_timer(until, now);
}

void Holds::set_timer(Nanos until, Nanos now) {
  timer_due_ = until;
  timer_->set(std::clamp(until - now, 0ns, 2 * kWidestBound) + kTimerPadding);
}

template <typename Predicate>
void Holds::release_if(Predicate is_due) {
  // One at a time, since a reply may add a hold or destroy a gate.
  for (auto due = std::ranges::find_if(held_, is_due); due != held_.end();
       due = std::ranges::find_if(held_, is_due)) {
    Held held = std::move(*due);
    held_.erase(due);
    const Nanos length = env_.clock.steady() - held.since;
    ++histogram_[bucket_of(length)];
    longest_ = std::max(longest_, length);
    if (length > limit_) {
      ++long_holds_;
      if (held.until - held.since > limit_) last_long_hold_ = held.since;
    }
    // A wait for the processor would have delayed this reply anyway.
    if (!held.is_harmless) {
      budget_.note_hold(std::min(length, held.until - held.since + kLeastLateness));
    }
    on_release_(held.ticket);
    held.reply();
  }
}

void Holds::on_timer() {
  const Nanos now = env_.clock.steady();
  note_lateness(now - timer_due_ - kTimerPadding);
  release_if([due = std::max(now, timer_due_)](const Held& held) { return held.until <= due; });
  if (held_.empty()) return;
  set_timer(std::ranges::min_element(held_, {}, &Held::until)->until, env_.clock.steady());
}

void Holds::release_all_of(const Gate& owner) {
  release_if([&](const Held& held) { return held.owner == &owner; });
}

void Holds::release_early(const std::function<bool(Ticket)>& is_free) {
  release_if([&](const Held& held) { return is_free(held.ticket); });
}

void Holds::fill(Stats& stats) const {
  stats.holds = histogram_;
  stats.longest_hold = longest_;
  stats.long_holds = long_holds_;
  stats.has_held_long_lately = last_long_hold_ > env_.clock.steady() - 10min;
}

}  // namespace tidemark::cut
