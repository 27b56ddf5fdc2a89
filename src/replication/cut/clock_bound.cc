#include "cut/clock_bound.h"

#include <algorithm>
#include <array>
#include <functional>
#include <span>

#include "cut/protocol.h"

namespace tidemark::cut {
namespace {

constexpr std::size_t kMostExchanges = 32;
constexpr Nanos kOldestExchange = 1s;
constexpr std::size_t kFewestExchanges = 4;
constexpr Nanos kFresh = 300ms;  // The drift allowance of an older one would only widen the bound.
constexpr Nanos kSlack = 20us;
constexpr int kPatientFactor = 10;
// An exchange that spans a pause looks slow. Cuts that were marked so far ahead would expire.
constexpr Nanos kLongestLead = 50ms;

constexpr std::size_t kSlowEighths = 7;

// A forecast has room for the exchange that ranks this many eighths down from the best.
constexpr std::size_t kAmpleEighths = 6;   // If that is free,
constexpr std::size_t kScarceEighths = 4;  // and at least this.

// 250 ppm between the two clocks, and their granularity.
Nanos error_over(Nanos span) { return std::chrono::abs(span) / 4000 + 2us; }

}  // namespace

Nanos Exchange::surely_before(Nanos leader_time) const {
  const Nanos span = leader_time - (leader - turnaround);
  return sent + span - error_over(span);
}

Nanos Exchange::surely_after(Nanos leader_time) const {
  return received + (leader_time - leader) + error_over(leader_time - leader);
}

void ClockBound::add(const Exchange& exchange) {
  std::erase_if(exchanges_, [&](const Exchange& old) {
    return old.surely_before(exchange.leader) > exchange.received ||
           old.surely_after(exchange.leader - exchange.turnaround) < exchange.sent;
  });
  exchanges_.push_back(exchange);
  // A far node's exchanges show their spread only over several round trips.
  while (exchanges_.size() > kMostExchanges ||
         (exchanges_.size() > kFewestExchanges &&
          exchange.sent - exchanges_.front().sent > kFresh && !is_far())) {
    exchanges_.pop_front();
  }
}

std::optional<Forecast> ClockBound::forecast(Nanos leader_time, Nanos now, Nanos longest_hold,
                                             bool patient) const {
  if (is_far()) {
    const Exchange best = std::ranges::min(exchanges_, {}, &Exchange::round_trip);
    const Nanos room = best.round_trip() / 4;
    const Nanos spread = planned_round_trip() - best.round_trip();
    const Nanos before = best.surely_before(leader_time) - room - spread;
    const Nanos passed = best.surely_after(leader_time) + 2 * room + spread;
    return Forecast{before, before, before, passed, passed + 1ns, 0ns, Nanos::max(), true};
  }
  // The two directions queue independently, so each edge is ranked on its own.
  std::array<Nanos, kMostExchanges> opens{};
  std::array<Nanos, kMostExchanges> closes{};
  std::size_t count = 0;
  Nanos oldest = now;
  for (const Exchange& exchange : exchanges_) {
    if (now - exchange.sent > kOldestExchange) continue;
    oldest = std::min(oldest, exchange.sent);
    opens[count] = exchange.surely_before(leader_time);
    closes[count++] = exchange.surely_after(leader_time);
  }
  if (count == 0) return std::nullopt;
  std::ranges::sort(std::span(opens).first(count), std::greater{});
  std::ranges::sort(std::span(closes).first(count));

  const int factor = patient ? kPatientFactor : 1;
  const Nanos slack = kSlack * factor;
  const auto width_at = [&](std::size_t eighths) {
    return closes[count * eighths / 8] - opens[count * eighths / 8] + 2 * slack;
  };
  std::size_t eighths = kAmpleEighths;
  while (eighths > kScarceEighths && width_at(eighths) > kWideBound * factor) --eighths;
  const Nanos core = closes[0] - opens[0];
  // A hold can give up the room at the close when it runs short of time, but not this.
  const Nanos spare = std::max(longest_hold - kSlack - core, 0ns);
  const Nanos room_opens = std::max(opens[count * eighths / 8] - slack, opens[0] - spare / 2);
  const Nanos lead = std::min(2 * (width_at(kSlowEighths) - core), kLongestLead * factor);
  return Forecast{.earliest = std::min(opens[0] - lead, room_opens),
                  .opens = room_opens,
                  .before = opens[0],
                  .passed = closes[0],
                  .closes = closes[count * eighths / 8] + slack,
                  .slowest = width_at(kSlowEighths),
                  .expires = oldest + kLongestEvidence};
}

std::optional<Nanos> ClockBound::width(Nanos now) const {
  if (exchanges_.empty()) return std::nullopt;
  if (is_far()) return planned_round_trip();
  const Exchange& newest = exchanges_.back();
  const auto present =
      forecast(newest.leader + (now - newest.received), now, kOldestExchange, /*patient=*/false);
  return present ? std::optional(present->closes - present->opens) : std::nullopt;
}

bool ClockBound::is_far() const {
  auto is_long = [](const Exchange& exchange) { return exchange.round_trip() > kFarRoundTrip; };
  return exchanges_.size() >= kFewestExchanges && std::ranges::all_of(exchanges_, is_long);
}

std::optional<Nanos> ClockBound::newest_reading() const {
  return exchanges_.empty() ? std::nullopt : std::optional(exchanges_.back().leader);
}

Nanos ClockBound::least_round_trip() const {
  return std::ranges::min(exchanges_, {}, &Exchange::round_trip).round_trip();
}

// TCP sends little while earlier packets wait in a host's own queue, so probes leave in bunches.
// One may then wait for up to a round trip more.
Nanos ClockBound::planned_round_trip() const {
  const Nanos least = least_round_trip();
  if (!is_far()) return least;
  const Nanos slowest = std::ranges::max(exchanges_, {}, &Exchange::round_trip).round_trip();
  return std::max(least, std::min({slowest, 2 * least, kWidestBound}));
}

}  // namespace tidemark::cut
