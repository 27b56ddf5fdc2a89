#include "cut/open_cut.h"

#include <algorithm>

#include "base/rules.h"
#include "cut/protocol.h"

namespace tidemark::cut {

bool OpenCut::takes_checks() const {
  return !spoiled && (state == State::kChecking || (state == State::kMarked && window.is_far));
}

Nanos OpenCut::given_up_at() const {
  const bool may_wait_for_a_far_node = window.is_far || (patient && state == State::kVouched);
  return marked_at + kLongestEvidence + (may_wait_for_a_far_node ? 2 * kWidestBound : 0ns);
}

void OpenCut::note_outside_reply(Nanos now) {
  if (!guards_replies()) return;
  first_outside_reply = now;
  if (now <= window.passed && rule_holds("early-reply-spoils")) spoiled = true;
}

bool OpenCut::check(const Exchange& exchange) {
  ++checks;
  if (exchange.received > window.expires && rule_holds("late-vouches-expire")) {
    spoiled = true;
    return false;
  }
  const Nanos opens = exchange.surely_before(id.time);
  const Nanos closes = exchange.surely_after(id.time);
  if (window.is_far) {
    if (exchange.leader < id.time) checked_opens = std::max(checked_opens, opens);
    if (exchange.leader <= id.time) return false;
    const bool is_in_order = checked_opens != Nanos::min() && !first_outside_reply;
    spoiled = !is_in_order;
    return replies_confirmed = is_in_order;
  }
  checked_opens = std::max(checked_opens, opens);
  // A reply that is still to come follows this exchange, which needs no local clock to show.
  replies_confirmed |=
      first_outside_reply ? *first_outside_reply > closes : exchange.leader > id.time;
  if (!rule_holds("check-by-later-exchange")) {
    return opens <= window.closes && window.opens <= closes;
  }
  return replies_confirmed && last_inside < checked_opens;
}

Nanos OpenCut::not_before() const {
  const Nanos late = std::max(marked_at - std::min(window.opens, checked_opens), 0ns);
  return marked_at_boot - (rule_holds("date-cuts-from-their-time") ? late + late / 2000 : 0ns);
}

}  // namespace tidemark::cut
