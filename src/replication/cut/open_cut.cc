#include "cut/open_cut.h"

#include <algorithm>

#include "base/rules.h"
#include "cut/protocol.h"

namespace tidemark::cut {
namespace {

constexpr int kLeastChecks = 8;
constexpr int kMostChecks = 24;        // The next cut is a better bet than more.
constexpr Nanos kWiderMargin = 200us;  // For a late timer, where a hold is only a help.

// The boot reading `span` after `boot`, at the least. The two clocks may differ by 1,000 ppm.
Nanos boot_after(Nanos boot, Nanos span) { return boot + span - std::chrono::abs(span) / 1000; }

}  // namespace

void OpenCut::mark(Nanos last_request, Nanos now, Nanos boot) {
  state = State::kMarked;
  last_inside_ = last_request;
  marked_at_ = now;
  marked_at_boot_ = boot;
}

bool OpenCut::is_worth_waiting_for() const {
  return is_unplaced() && !spoiled && number != 0 && checks_ < kLeastChecks;
}

Nanos OpenCut::check_time() const {
  return forecast.before + (forecast.passed - forecast.before) / 2 + check_delay;
}

Nanos OpenCut::given_up_at() const {
  const bool may_wait_for_a_far_node = forecast.is_far || (patient && state == State::kPlaced);
  return marked_at_ + kLongestEvidence + (may_wait_for_a_far_node ? 2 * kWidestBound : 0ns);
}

// A request that has lasted as long as a later exchange takes cannot lie within its bounds, however
// that splits between the two ways. Where that costs too much, fewer replies wait, and for less.
Nanos OpenCut::reply_time(Nanos request, Nanos harmless, Nanos deadline) {
  if (deadline <= forecast.passed) return Nanos::min();  // So short a hold would buy nothing.
  Nanos wanted = std::min(request, forecast.before) + std::min(forecast.slowest, harmless);
  wanted = std::min(wanted, deadline - kWiderMargin);
  if (request >= forecast.opens) {
    forecast.closes = std::min(forecast.closes, deadline);
    wanted = std::max(wanted, forecast.closes);
  }
  return wanted > forecast.passed ? wanted : Nanos::min();
}

void OpenCut::note_reply(Nanos request, Nanos now) {
  if (!guards(request)) return;
  if (!replies_.empty() && replies_.back().request >= std::min(request, forecast.before)) return;
  replies_.push_back({request, now});
  if (request >= forecast.before && now <= forecast.passed && rule_holds("hull-of-both-sides")) {
    spoiled = true;
  }
}

void OpenCut::take_later(const Exchange& exchange) {
  surely_over_ = std::min(surely_over_, exchange.received);
  if (forecast.is_far) return;
  // A probe that came before the moment and was answered after it shows only that it left earlier.
  const Nanos waited = std::max(exchange.leader - exchange.turnaround - id.time, 0ns);
  const Nanos opens = std::min(exchange.surely_before(id.time), exchange.sent);
  checked_ = {std::max(checked_.opens, opens),
              std::min(checked_.closes, exchange.surely_after(id.time))};
  checked_date_ = std::max(checked_date_, boot_after(exchange.sent_at_boot, -waited));
}

OpenCut::Hull OpenCut::hull() const {
  if (forecast.is_far) return {std::min(forecast.before, checked_.opens), surely_over_};
  if (!rule_holds("check-by-later-exchange")) return {forecast.before, forecast.passed};
  const Nanos passed = rule_holds("hull-of-both-sides") ? forecast.passed : Nanos::min();
  return {std::min(forecast.before, checked_.opens),
          std::min(std::max(passed, checked_.closes), surely_over_)};
}

// A reply that is not listed follows one that is, or an answer from after the moment.
bool OpenCut::was_answered_within(const Hull& hull) const {
  const auto first = std::ranges::lower_bound(replies_, std::min(hull.opens, forecast.before), {},
                                              &Reply::request);
  return first != replies_.end() && first->sent <= hull.closes &&
         rule_holds("no-reply-within-the-hull");
}

std::optional<Nanos> OpenCut::place(const Exchange& exchange) {
  if (exchange.received > forecast.expires && rule_holds("late-vouches-expire")) {
    spoiled = true;
    return std::nullopt;
  }
  if (exchange.leader <= id.time && rule_holds("only-later-exchanges-check")) {
    if (forecast.is_far) {
      checked_.opens = exchange.sent;
      checked_date_ = exchange.sent_at_boot;
    }
    return std::nullopt;
  }
  take_later(exchange);
  const Hull found = hull();
  const bool is_mark_early = last_inside_ < found.opens || !rule_holds("mark-precedes-the-hull");
  if (is_mark_early && !was_answered_within(found)) {
    state = State::kPlaced;
    return found.opens;
  }
  spoiled = forecast.is_far || ++checks_ >= kMostChecks;
  return std::nullopt;
}

// Only a stall of the leader's clock can falsify the later exchanges' date, and the forecast is
// then right.
Nanos OpenCut::not_before() const {
  if (!rule_holds("date-cuts-from-their-time")) return marked_at_boot_;
  if (forecast.is_far) return checked_date_;
  return std::min(checked_date_, boot_after(marked_at_boot_, forecast.before - marked_at_));
}

}  // namespace tidemark::cut
