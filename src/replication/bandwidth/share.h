// Shares the link between shards, oldest cycle first. The group is as late as its latest shard,
// so the bytes that the link can hold go to the shards that are furthest behind.
#pragma once

#include <cstdint>
#include <vector>

#include "base/units.h"

namespace tidemark::bandwidth {

struct Demand {
  std::uint64_t next_cut = 0;
  std::uint64_t waiting_bytes = 0;
  std::uint64_t in_flight_bytes = 0;
  bool is_behind = false;              // What waits is several cuts old.
  double usable_bytes_per_second = 0;  // Of a cap. The leader fills it in: see uptake.h.
};

struct Share {
  std::uint64_t window_bytes = 0;      // A shard starts a batch only with less than this in flight.
  std::uint64_t bytes_per_second = 0;  // Zero: no limit.
  bool is_open = false;                // The window does not hold back a shard that is not behind.
  bool is_nearly_full = false;         // The link is, so the shard keeps to its horizon.
  friend bool operator==(const Share&, const Share&) = default;
};

// What a shard may have in flight while it hears from no leader.
inline constexpr std::uint64_t kLeaderlessWindowBytes = 256 * kKiB;

// One share for each demand. `cap` is in bytes a second for all together; zero for none.
//
// Shards that are level share in proportion to their backlogs, and so stay level while each sends
// at an even rate, which TCP needs. One that gets ahead soon gets next to nothing.
std::vector<Share> share_out(const std::vector<Demand>& demands, std::uint64_t link_window_bytes,
                             std::uint64_t cap);

// Whether `next` differs enough from `granted` to be worth a message. Rates are left out.
bool is_worth_granting(const Share& granted, const Share& next);

}  // namespace tidemark::bandwidth
