// When the leader cuts next. No I/O: all times are readings of the leader's steady clock.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "cut/cuts.h"

namespace tidemark::cut {

class Schedule {
 public:
  struct Next {
    Nanos time;
    bool patient;
  };

  Schedule(const Options& options, Nanos now);

  void note_write(Nanos now);
  void note_complete(Nanos now) { last_complete_ = now; }
  // The newest cut failed: the next one may come early, and those after it make up for that.
  void note_failed(Nanos now);
  void note_replies(std::uint32_t all, std::uint32_t slow);
  void note_announced_late();
  void note_bounds(std::vector<Nanos> widths);
  // Call only when is_idle() is about to reach every member, since they must end the idleness.
  void update_idleness(Nanos now);

  bool is_idle() const { return idle_; }
  Nanos period() const;
  Nanos median_bound() const { return median_bound_; }
  Nanos last_complete() const { return last_complete_; }
  // How long before its time a cut must be announced.
  Nanos notice() const;
  Nanos lead() const;  // How long before its time it usually is.
  Nanos announce_by() const { return next_time() - lead(); }
  Next take_next(Nanos now);
  // How long the leader takes to answer one check from each of so many members, with no queue.
  // A check that queues fails, and trying again at once would keep the queue standing.
  Nanos check_round(std::size_t members) const;

 private:
  // Sums over the recent cuts, in which older ones fade.
  struct Recent {
    double cuts = 0;
    double seconds = 0;
    double replies = 0;
    double slow_replies = 0;
  };

  Nanos next_time() const;
  void fit_period_to_holds(Nanos gap);

  Nanos shortest_period_;
  bool uses_barriers_;
  Recent recent_;
  Nanos period_for_holds_{};
  Nanos extra_lead_{};  // For members that wait for a processor. It adds nothing to the lag.
  std::size_t nodes_;
  Nanos widest_bound_{};
  Nanos median_bound_{};
  Nanos last_time_;
  std::optional<Nanos> replacement_time_;
  Nanos borrowed_{};  // By replacements. Paying it back keeps the mean gap at one period.
  Nanos last_write_;
  Nanos last_complete_;
  Nanos last_patient_;
  bool idle_ = false;
};

}  // namespace tidemark::cut
