// The leader's count of vouches, by shard, and the numbering of complete cuts. No I/O.
//
// Invariant: cuts are decided once, complete ones in order of time, with consecutive numbers
// unless raise_number() or round_up_at() intervenes.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/units.h"

namespace tidemark::cut {

struct Outcome {
  Nanos time{};
  std::uint64_t number = 0;  // Zero: the cut failed.
};

class Tally {
 public:
  // Forgets the open cuts, and ignores all before `time` from now on.
  void start_at(Nanos time);
  bool is_new(Nanos time) const {
    return time >= decided_before_ && !open_.contains(time) && !failed_.contains(time);
  }
  // The cut is new. `is_excused` has an entry for each shard.
  void open(Nanos time, const std::vector<bool>& is_excused);
  // Ignored unless the cut is open. Completing a cut fails the older ones.
  void vouch(Nanos time, std::span<const std::uint32_t> shards);
  // No open cut waits for these any more.
  void excuse(std::span<const std::uint32_t> shards);
  void fail(Nanos time);
  void raise_number(std::uint64_t number);
  void round_up_at(Nanos time) { round_at_ = time; }  // See kRoundNumber.
  bool is_rounded(Nanos time) const { return time == round_at_; }

  // What was decided since the last call, in order.
  std::vector<Outcome> take_outcomes();
  std::optional<Nanos> oldest_open() const;
  // How many shards have yet to vouch for the newest open cut.
  std::optional<std::size_t> awaited() const;
  std::vector<std::uint32_t> missing(Nanos open_time) const;

 private:
  struct Count {
    std::vector<bool> vouched;
    std::size_t missing = 0;
  };

  std::map<Nanos, Count> open_;
  Nanos decided_before_ = Nanos::max();
  std::set<Nanos> failed_;  // Since then.
  std::vector<Outcome> outcomes_;
  std::uint64_t last_number_ = 0;
  std::optional<Nanos> round_at_;
};

}  // namespace tidemark::cut
