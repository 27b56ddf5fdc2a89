#include "bandwidth/uptake.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidemark::bandwidth {
namespace {

constexpr Nanos kFresh = 200ms;
constexpr Nanos kHostsDelay = 20ms;  // On a short link, it is most of a round trip.
constexpr Nanos kRateMemory = 400ms;
constexpr Nanos kHeldMemory = 75ms;  // One report may fall between two debts.
constexpr Nanos kTimeToCatchUp = 50ms;
constexpr double kHeadroom = 1.05;
constexpr double kFirstStep = 1.0 / 32;  // Of the cap.

}  // namespace

void Uptake::note(const Report& report, std::int64_t slowdown, Nanos now) {
  used_rate_ =
      used_rate(now) + static_cast<double>(report.delivered_bytes) / to_seconds(kRateMemory);
  reported_at_ = now;
  if (report.is_in_debt) held_until_ = now + kHeldMemory * slowdown;
  if (report.round_trip > 0ns) {
    round_trip_ = report.round_trip;
    fresh_until_ = now + kFresh * slowdown;
  }
  if (std::exchange(in_flight_bytes_, report.in_flight_bytes) == 0 || report.round_trip > 0ns) {
    waiting_since_ = now;
  }
}

std::optional<Nanos> Uptake::fresh_round_trip(Nanos now) const {
  return now < fresh_until_ ? std::optional(round_trip_) : std::nullopt;
}

std::uint64_t Uptake::bytes_on_the_link(Nanos usual_round_trip) const {
  const Nanos own = std::max(round_trip_, reported_at_ - waiting_since_);
  const Nanos most = usual_round_trip * 3 / 2 + kHostsDelay;
  if (own <= most) return in_flight_bytes_;
  return std::llround(static_cast<double>(in_flight_bytes_) * to_seconds(most) / to_seconds(own));
}

double Uptake::used_rate(Nanos now) const {
  return used_rate_ *
         std::exp(-to_seconds(std::max(now - reported_at_, 0ns)) / to_seconds(kRateMemory));
}

double Uptake::usable_rate(std::uint64_t waiting_bytes, std::uint64_t granted, std::uint64_t cap,
                           Nanos now) const {
  const double usual = kHeadroom * used_rate(now);
  if (!is_held_by_its_rate(now)) return usual;
  return std::min(usual + static_cast<double>(waiting_bytes) / to_seconds(kTimeToCatchUp),
                  2 * static_cast<double>(granted) + kFirstStep * static_cast<double>(cap));
}

}  // namespace tidemark::bandwidth
