// The numbers that a leader has given to cuts, and which cuts of its grid are due. No I/O.
//
// Invariant: cuts are numbered in order of time, and a number names one time in a term.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "cut/cut.pb.h"
#include "cut/grid.h"

namespace tidemark::cut {

class Numbering {
 public:
  void restart(const Grid& grid);  // No cut of an earlier grid is due any more.
  void follow(const Grid& grid);
  // The oldest cut whose time has passed and that was not taken yet.
  std::optional<Nanos> take_due(Nanos now);

  void give(Nanos time, bool is_round);  // See kRoundNumber.
  void refuse(Nanos time) { record(time, 0); }
  // Some shard lacks that cut. If it has the newest round number, the next cut gets another.
  void note_broken(Nanos time) { owes_round_number_ |= time == round_time_; }
  void raise(std::uint64_t number);

  // How many cuts it has given or refused a number, and those after the first `told`.
  std::uint64_t decided() const { return decided_; }
  void tell(std::uint64_t told, wire::ToMember& message) const;

 private:
  struct Decision {
    Nanos time;
    std::uint64_t number;
  };

  void record(Nanos time, std::uint64_t number);

  Grid grid_;
  Grid earlier_grid_;  // It holds until the other begins.
  Nanos taken_until_ = Nanos::min();
  std::deque<Decision> recent_;
  std::uint64_t decided_ = 0;
  std::uint64_t last_number_ = 0;
  std::optional<Nanos> round_time_;
  bool owes_round_number_ = false;
};

}  // namespace tidemark::cut
