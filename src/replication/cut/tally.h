// The leader's count of vouches, by shard. No I/O.
//
// Invariant: each cut has one outcome at most, and whole ones come in order of time.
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
  bool is_whole = false;
};

class Tally {
 public:
  // Forgets the open cuts, and ignores all before `time` from now on.
  void start_at(Nanos time);
  bool is_new(Nanos time) const {
    return time >= decided_before_ && !open_.contains(time) && !failed_.contains(time);
  }
  bool has_failed(Nanos time) const { return failed_.contains(time); }  // Since the last whole one.
  // The cut is new. `is_left_out` has an entry for each shard.
  void open(Nanos time, const std::vector<bool>& is_left_out);
  // Ignored unless the cut is open. Completing a cut fails the older ones.
  void vouch(Nanos time, std::span<const std::uint32_t> shards);
  void fail(Nanos time);

  // What was decided since the last call, in order.
  std::vector<Outcome> take_outcomes();
  std::optional<Nanos> oldest_open() const;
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
};

}  // namespace tidemark::cut
