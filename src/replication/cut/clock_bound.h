// Bounds the leader's clock from round trips. No I/O: the caller passes in its steady readings.
//
// Cuts only ever ask when the leader's clock passes some time, so the bound is kept inverted:
// `latest < T` is "before surely_before(T)", and `earliest > T` is "after surely_after(T)".
#pragma once

#include <deque>
#include <optional>

#include "base/units.h"

namespace tidemark::cut {

// One round trip. Its answers hold for a local reading if no clock fault lies between the two.
struct Exchange {
  Nanos sent{};
  Nanos leader{};  // The leader's reading, taken between the other two.
  Nanos received{};
  Nanos turnaround{};  // The probe had reached the leader this long before its reading.
  Nanos sent_at_boot{};

  Nanos round_trip() const { return received - sent - turnaround; }
  Nanos surely_before(Nanos leader_time) const;
  Nanos surely_after(Nanos leader_time) const;
};

// When the leader's clock will pass a cut's time, in local readings. The first five come in this
// order. Only `before` and `passed` are evidence, and the rest plan the holds.
struct Forecast {
  Nanos earliest{};  // A slow later exchange may move the cut this far back.
  Nanos opens{};     // From here to `closes` there is room for an ordinary one.
  Nanos before{};    // These two are by the best exchange in each direction.
  Nanos passed{};
  Nanos closes{};
  Nanos slowest{};  // The round trip of a slow one.
  Nanos expires{};  // A later exchange than this says nothing against a second clock fault.
  bool is_far = false;
};

class ClockBound {
 public:
  // Forgets the exchanges that this one contradicts: a clock jumped or stalled.
  void add(const Exchange& exchange);
  void clear() { exchanges_.clear(); }

  // None without an exchange in the last second. It has as much room as the hold limit leaves.
  std::optional<Forecast> forecast(Nanos leader_time, Nanos now, Nanos longest_hold,
                                   bool patient) const;
  std::optional<Nanos> width(Nanos now) const;
  bool is_far() const;  // See kFarRoundTrip. Its forecasts then have room for a probe at each edge.
  Nanos least_round_trip() const;               // There is an exchange.
  Nanos planned_round_trip() const;             // The same, but a far node plans for a slow one.
  std::optional<Nanos> newest_reading() const;  // Of the leader's clock.

 private:
  std::deque<Exchange> exchanges_;
};

}  // namespace tidemark::cut
