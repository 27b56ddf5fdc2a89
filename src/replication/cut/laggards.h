// The shards that the leader has stopped waiting for, since they vouch for no cut. No I/O.
//
// That is always safe: a cut is right across whichever shards vouched for it, and only those ship
// it. Whether the standby commits without the others is for the standby to decide.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/units.h"

namespace tidemark::cut {

class Laggards {
 public:
  static constexpr Nanos kPatience = 2s;

  void resize(std::size_t shards) { shards_.resize(shards); }

  // It has no claimant, or has not answered in time.
  void note_missing(std::uint32_t shard, Nanos now) {
    if (!shards_[shard].failing_since) shards_[shard].failing_since = now;
  }
  void note_declined(std::uint32_t shard, Nanos now) {
    note_missing(shard, now);
    shards_[shard].declined_at = now;
  }
  // A node with a wide bound vouches now and then, when no request falls in the window.
  void note_vouch(std::uint32_t shard, Nanos now) {
    if (!has(shard, now) || !declines(shard, now)) shards_[shard].failing_since.reset();
  }

  // When it will be one, unless it vouches first.
  Nanos due(std::uint32_t shard) const {
    const auto& since = shards_[shard].failing_since;
    return since ? *since + kPatience : Nanos::max();
  }
  bool has(std::uint32_t shard, Nanos now) const { return due(shard) <= now; }
  bool declines(std::uint32_t shard, Nanos now) const {
    return shards_[shard].declined_at > now - kMemory;
  }

 private:
  static constexpr Nanos kMemory = 1s;

  struct Shard {
    std::optional<Nanos> failing_since;
    Nanos declined_at = Nanos::min();
  };
  std::vector<Shard> shards_;
};

}  // namespace tidemark::cut
