// The leader's count of vouches, by shard, and the numbering of complete cuts. No I/O.
//
// Invariant: cuts are decided once, complete ones in order of time, with consecutive numbers
// unless raise_number() intervenes.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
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
  // `is_excused` has an entry for each shard, and is false for at least one.
  void open(Nanos time, const std::vector<bool>& is_excused);
  // Ignored unless the cut is open. Completing a cut fails the older ones.
  void vouch(Nanos time, std::span<const std::uint32_t> shards);
  void fail(Nanos time);
  void fail_all() { fail_before(Nanos::max()); }
  void raise_number(std::uint64_t number);

  // What was decided since the last call, in order.
  std::vector<Outcome> take_outcomes();
  bool is_open(Nanos time) const { return open_.contains(time); }
  std::optional<Nanos> oldest_open() const;
  // How many shards have yet to vouch for the newest open cut before `time`.
  std::size_t awaited_before(Nanos time) const;
  std::vector<std::uint32_t> missing(Nanos open_time) const;

 private:
  struct Count {
    std::vector<bool> vouched;
    std::size_t missing = 0;
  };

  void fail_before(Nanos time);

  std::map<Nanos, Count> open_;
  std::vector<Outcome> outcomes_;
  std::uint64_t last_number_ = 0;
};

}  // namespace tidemark::cut
