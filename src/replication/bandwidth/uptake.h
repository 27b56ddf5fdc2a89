// What one shard does with its share of the link, as the leader sees it. No I/O.
//
// Behind a slow standby, a shard is the oldest and has the most waiting and in flight. A share to
// match would lie unused, while all others fell behind: journal/decisions/unused-shares.md.
#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"

namespace tidemark::bandwidth {

class Uptake {
 public:
  struct Report {
    std::uint64_t in_flight_bytes = 0;
    std::uint64_t delivered_bytes = 0;
    Nanos round_trip{};       // Zero if nothing was delivered.
    bool is_in_debt = false;  // It has sent more than its rate has paid for.
  };
  void note(const Report& report, std::int64_t slowdown, Nanos now);  // See pacer.h.

  std::optional<Nanos> fresh_round_trip(Nanos now) const;
  // Of what it has in flight, if most shards see that round trip. The rest waits at its standby.
  std::uint64_t bytes_on_the_link(Nanos usual_round_trip) const;

  bool is_held_by_its_rate(Nanos now) const { return now < held_until_; }
  // How much of `cap` it could use. All three rates are in bytes a second.
  double usable_rate(std::uint64_t waiting_bytes, std::uint64_t granted, std::uint64_t cap,
                     Nanos now) const;

 private:
  double used_rate(Nanos now) const;

  std::uint64_t in_flight_bytes_ = 0;
  double used_rate_ = 0;  // As of the last report.
  Nanos round_trip_{};
  Nanos reported_at_{};
  Nanos fresh_until_ = Nanos::min();
  Nanos waiting_since_{};  // For a delivery.
  Nanos held_until_ = Nanos::min();
};

}  // namespace tidemark::bandwidth
