// How often the leader cuts. No I/O: all times are readings of the leader's steady clock.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "cut/crowding.h"
#include "cut/cuts.h"
#include "cut/grid.h"

namespace tidemark::cut {

class Schedule {
 public:
  Schedule(const Options& options, Nanos now);

  void note_write(Nanos now);
  void note_gap_closed() { gap_since_ = Nanos::max(); }
  void note_spending(const Spending& spending);
  void note_bounds(std::vector<Nanos> widths);
  void note_lateness(std::vector<Nanos> each, Nanos now) { crowding_.note(std::move(each), now); }
  // Every member must be told if is_idle() then changes, since they must end the idleness.
  void note_outcome(Nanos now, bool is_complete);

  // Each gives the grid that members must be told of.
  const Grid& restart(Nanos now, bool has_cuts);
  std::optional<Grid> revise(Nanos now);

  bool is_idle() const { return idle_; }
  Nanos period() const {
    return idle_ ? idle_stride() : std::max(shortest_stride(), stride_for_holds_);
  }
  // How much longer a patient cut waits for the node with the widest bound. Usually zero.
  Nanos time_for_the_farthest() const;
  // A node that has just come into reach has been part of no cut since then.
  void note_gap_since(Nanos time) { gap_since_ = std::min(gap_since_, time); }
  Nanos last_complete() const { return last_complete_; }
  // Takes a probe, and gives the time that its sender should leave before it repeats a check.
  // A check that queues fails, and trying again at once would keep the queue standing.
  Nanos pace_checks(Nanos now, bool is_repeat);

 private:
  // Sums over the recent cuts, in which older ones fade.
  struct Recent {
    double cuts = 0;
    double seconds = 0;
    double replies = 0;
    double slowed_by_holds = 0;
    double slowed_by_mirrors = 0;
  };

  Nanos time_for_a_check() const;  // That the leader allows itself, so that none queues.
  Nanos check_round() const;
  Nanos shortest_stride() const;
  Nanos idle_stride() const;
  Nanos rounded_up(Nanos stride) const;
  void fit_stride_to_holds();
  void draw(Nanos now, Nanos stride);

  Nanos configured_period_;
  std::size_t nodes_;
  Grid grid_;
  Recent recent_;
  Crowding crowding_;
  Nanos stride_for_holds_{};
  Nanos widest_bound_{};
  Nanos far_bound_{};  // The widest, if it is too wide for the usual patience.
  Nanos median_bound_{};
  Nanos repeats_done_at_ = Nanos::min();  // If each had its time.
  Nanos last_write_;
  Nanos last_complete_;
  Nanos gap_since_ = Nanos::max();
  Nanos last_patient_;
  bool idle_ = false;
};

}  // namespace tidemark::cut
