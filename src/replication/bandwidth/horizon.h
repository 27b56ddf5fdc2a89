// Keeps a surge's excess at the sources, in order of age, and not in the link's queue. No I/O.
//
// A queue that overflows drops packets of a few connections. Those stall while the others take the
// link, and the group is as late as they are. The leader's grants come too late to prevent that.
//
// So while the link is nearly full, and its round trips show it, a shard keeps in flight only what
// was written within one *span* of time, a little over the usual round trip. Each receipt moves
// that on. All shards wait in the same queue, so all advance by the same span in each round trip,
// however much each writes: the oldest crosses first, with no word between them.
#pragma once

#include <cstdint>
#include <deque>

#include "base/units.h"

namespace tidemark::bandwidth {

// Positions are in bytes of one stream.
class Horizon {
 public:
  void note_written(std::uint64_t end, Nanos now);
  // All before `end` has left the link.
  void note_received(std::uint64_t end, Nanos round_trip, Nanos now);
  // How many bytes from `sent` on may go now. `unreceived_for` is of the oldest batch in flight.
  std::uint64_t room(std::uint64_t sent, Nanos unreceived_for);

 private:
  struct Mark {
    std::uint64_t end = 0;
    Nanos at{};
  };

  double span_s() const;

  std::deque<Mark> marks_;  // Of what has not been received. Past a bound the oldest are dropped.
  std::uint64_t received_ = 0;
  double least_s_ = 0;  // These three are of round trips.
  double next_least_s_ = 0;
  double usual_s_ = 0;
  double queued_share_ = 0;  // Of the recent round trips.
  double stretch_ = 1;       // Of the span, while that leaves the link idle.
  Nanos least_renewed_at_{};
  Nanos received_at_{};
  bool has_held_ = false;  // Since then.
};

}  // namespace tidemark::bandwidth
