// When the leader cuts next. No I/O: all times are readings of the leader's steady clock.
#pragma once

#include <cstddef>

#include "base/units.h"

namespace tidemark::cut {

class Schedule {
 public:
  struct Next {
    Nanos time;
    bool patient;
  };

  Schedule(Nanos shortest_period, std::size_t nodes, Nanos now);

  void note_write(Nanos now);
  void note_complete(Nanos now) { last_complete_ = now; }
  void note_widest_bound(Nanos width);
  // Call only when is_idle() is about to reach every member, since they must end the idleness.
  void update_idleness(Nanos now);

  bool is_idle() const { return idle_; }
  Nanos period() const;
  Nanos last_complete() const { return last_complete_; }
  // How long before its time a cut must be announced.
  Nanos notice() const;
  Nanos announce_by() const { return last_time_ + period() - notice(); }
  Next take_next(Nanos now);

 private:
  Nanos shortest_period_;
  std::size_t nodes_;
  Nanos widest_bound_{};
  Nanos last_time_;
  Nanos last_write_;
  Nanos last_complete_;
  Nanos last_patient_;
  bool idle_ = false;
};

}  // namespace tidemark::cut
