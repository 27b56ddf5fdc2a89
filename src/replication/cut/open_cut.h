// One cut at one node, and the evidence on which the node may vouch for it. No I/O.
//
// The window comes from exchanges that preceded the cut's time. The node vouches once
// later exchanges agree that its last inside request preceded the cut's time and that its first
// outside reply followed it. One clock fault can falsify the earlier or the later ones, not both.
//
// A far node's check uses no clock of its own. A probe that left after the mark was answered before
// the cut's time, and no outside reply went before an answer from after that time had come.
#pragma once

#include <cstdint>
#include <optional>

#include "base/ids.h"
#include "cut/clock_bound.h"
#include "cut/gate.h"

namespace tidemark::cut {

struct OpenCut {
  enum class State { kAhead, kMarked, kChecking, kVouched };

  CutId id;
  Window window;
  Nanos check_delay{};  // From the window's close, so that probes do not queue at the leader.
  bool patient = false;
  Ticket ticket{};  // Requests with this ticket or a higher one are outside.
  State state = State::kAhead;
  bool spoiled = false;      // The node will not vouch, so nothing is held for it any more.
  std::uint64_t number = 0;  // The leader gives it one, and may not wait for a late node's vouch.

  Nanos last_inside{};
  Nanos marked_at{};
  Nanos marked_at_boot{};  // Read before marked_at.
  std::optional<Nanos> first_outside_reply;

  int checks = 0;
  Nanos checked_opens = Nanos::min();  // The window's opening, by the later exchanges.
  bool replies_confirmed = false;

  // True while an outside reply must wait for the window to close.
  bool guards_replies() const { return !spoiled && !replies_confirmed && !first_outside_reply; }
  bool takes_checks() const;
  Nanos given_up_at() const;  // Once it is marked.
  Nanos check_time() const { return window.closes + check_delay; }
  void note_outside_reply(Nanos now);
  // Takes an exchange that began after the mark. True once the node may vouch.
  bool check(const Exchange& exchange);
  // For a cut that passed its check: a boot reading from before the cut's time.
  Nanos not_before() const;
};

}  // namespace tidemark::cut
