#include "cut/open_cut.h"

#include <algorithm>

#include "base/rules.h"

namespace tidemark::cut {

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
