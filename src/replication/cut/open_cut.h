// One cut at one node, and the evidence by which the node places it among its requests. No I/O.
//
// The cut's *moment* is when the leader's clock passes its time. Exchanges from before the moment
// say between which local readings it lies, and so do exchanges from after it. One clock fault can
// falsify either kind but not both, so the moment lies in the hull of the two. Requests that came
// before the hull are inside. The cut stands if no other was answered before the hull had closed.
// Holding replies only makes that likely: journal/decisions/placing-cuts.md.
//
// A far node uses no clock but for the order of events. Its hull runs from a probe that was
// answered before the moment to an answer from after it.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "cut/clock_bound.h"

namespace tidemark::cut {

// All times are local. A request is known by the reading at which it came.
class OpenCut {
 public:
  enum class State { kAhead, kMarked, kChecking, kPlaced };

  OpenCut(CutId cut, const Forecast& earlier) : id(cut), forecast(earlier) {}

  // The cut will lie here or later. `boot` was read before `now`.
  void mark(Nanos last_request, Nanos now, Nanos boot);
  bool is_unplaced() const { return state == State::kMarked || state == State::kChecking; }
  // True while a later cut should wait for it, since every other node may have this one.
  bool is_worth_waiting_for() const;
  // True while the time of that request's reply matters.
  bool guards(Nanos request) const {
    return is_unplaced() && !spoiled && surely_over_ == Nanos::max() && request > last_inside_;
  }
  // When a reply that it guards should go, at `deadline` at the latest. It may be in the past.
  // To let a request last for `harmless` costs nothing.
  Nanos reply_time(Nanos request, Nanos harmless, Nanos deadline);
  void note_reply(Nanos request, Nanos now);
  // Takes an exchange that ended after the mark. If that places the cut, the requests from before
  // the result are inside it.
  std::optional<Nanos> place(const Exchange& exchange);
  Nanos not_before() const;  // Once it is placed: a boot reading from before its moment.

  Nanos check_time() const;   // When to send the first probe.
  Nanos given_up_at() const;  // Once it is marked.
  Nanos marked_at() const { return marked_at_; }

  CutId id;
  Forecast forecast;
  Nanos check_delay{};  // So that probes do not queue at the leader.
  bool patient = false;
  State state = State::kAhead;
  bool spoiled = false;      // It will not be placed, so nothing is held for it any more.
  std::uint64_t number = 0;  // The leader may give it one before it is placed.

 private:
  struct Reply {
    Nanos request;
    Nanos sent;
  };
  struct Hull {
    Nanos opens;
    Nanos closes;
  };

  void take_later(const Exchange& exchange);
  Hull hull() const;
  bool was_answered_within(const Hull& hull) const;

  Nanos last_inside_{};
  Nanos marked_at_{};
  Nanos marked_at_boot_{};
  // Both fields rise. It ends with the first request that is sure to be outside.
  std::vector<Reply> replies_;

  int checks_ = 0;
  Hull checked_{Nanos::min(), Nanos::max()};
  Nanos checked_date_ = Nanos::min();
  Nanos surely_over_ = Nanos::max();  // The first answer from after the moment came then.
};

}  // namespace tidemark::cut
