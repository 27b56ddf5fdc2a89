// Shares the link between shards, oldest cycle first. The group is as late as its latest shard,
// so the bytes that the link can hold go to the shards that are furthest behind.
#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "base/units.h"

namespace tidemark::pace {

struct Demand {
  std::uint64_t next_cut = 0;
  std::uint64_t waiting_bytes = 0;
  std::uint64_t in_flight_bytes = 0;
};

struct Share {
  std::uint64_t window_bytes = 0;      // A shard starts a batch only with less than this in flight.
  std::uint64_t bytes_per_second = 0;  // Zero: no limit.
  friend bool operator==(const Share&, const Share&) = default;
};

// What a shard may have in flight while the link has room, and before it hears from a leader.
inline constexpr std::uint64_t kFreeWindowBytes = 2 * kMiB;

// One share for each demand. `cap` is in bytes a second for all together; zero for none.
std::vector<Share> share_out(const std::vector<Demand>& demands, std::uint64_t link_window_bytes,
                             std::uint64_t cap);

// Learns how many bytes in flight keep the link busy and its queue short.
class LinkEstimate {
 public:
  void add_delivered(std::uint64_t bytes, Nanos now);
  std::uint64_t window_bytes(Nanos round_trip, std::uint64_t cap) const;

 private:
  Nanos sample_start_{};
  std::uint64_t sample_bytes_ = 0;
  std::deque<double> rates_;  // Of the last few samples, in bytes a second.
};

}  // namespace tidemark::pace
