#include "cut/clock_bound.h"

#include <algorithm>
#include <array>
#include <functional>
#include <vector>

namespace tidemark::cut {
namespace {

constexpr std::size_t kMostExchanges = 16;
constexpr Nanos kOldestExchange = 1s;
constexpr Nanos kSlack = 20us;
constexpr int kPatientFactor = 10;

// Which exchange to trust, counted from the best, if the window then is no wider than `widest`.
struct Choice {
  std::size_t eighths;
  Nanos widest;
};
constexpr std::array<Choice, 5> kChoices{
    {{6, 1000us}, {4, 1300us}, {2, 1500us}, {1, 1700us}, {0, Nanos{}}}};

// 250 ppm between the two clocks, and their granularity.
Nanos error_over(Nanos span) { return std::chrono::abs(span) / 4000 + 2us; }

}  // namespace

Nanos Exchange::surely_before(Nanos leader_time) const {
  return sent + (leader_time - leader) - error_over(leader_time - leader);
}

Nanos Exchange::surely_after(Nanos leader_time) const {
  return received + (leader_time - leader) + error_over(leader_time - leader);
}

void ClockBound::add(const Exchange& exchange) {
  std::erase_if(exchanges_, [&](const Exchange& old) {
    return old.surely_before(exchange.leader) > exchange.received ||
           old.surely_after(exchange.leader) < exchange.sent;
  });
  exchanges_.push_back(exchange);
  if (exchanges_.size() > kMostExchanges) exchanges_.pop_front();
}

std::optional<Window> ClockBound::window(Nanos leader_time, Nanos now, bool patient) const {
  // The two directions queue independently, so each edge is ranked on its own.
  std::vector<Nanos> opens;
  std::vector<Nanos> closes;
  for (const Exchange& exchange : exchanges_) {
    if (now - exchange.sent > kOldestExchange) continue;
    opens.push_back(exchange.surely_before(leader_time));
    closes.push_back(exchange.surely_after(leader_time));
  }
  if (opens.empty()) return std::nullopt;
  std::ranges::sort(opens, std::greater{});
  std::ranges::sort(closes);

  const int factor = patient ? kPatientFactor : 1;
  Window window;
  for (const Choice& choice : kChoices) {
    const std::size_t rank = opens.size() * choice.eighths / 8;
    window = {opens[rank] - kSlack * factor, closes[rank] + kSlack * factor};
    if (window.width() <= choice.widest * factor) break;
  }
  return window;
}

std::optional<Nanos> ClockBound::width(Nanos now) const {
  if (exchanges_.empty()) return std::nullopt;
  const Exchange& newest = exchanges_.back();
  const auto present = window(newest.leader + (now - newest.received), now, /*patient=*/false);
  return present ? std::optional(present->width()) : std::nullopt;
}

}  // namespace tidemark::cut
