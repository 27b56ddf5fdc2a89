// Learns how many bytes in flight keep the link busy and its queue short.
//
// It goes by the shortest round trip of any shard in each sample. A busy host delays some batches,
// but only a standing queue on the link delays them all. The window shrinks while there is one, and
// grows while there is none. A delay that outlasts a deep cut is not of our making (other traffic,
// a new route), and becomes the new normal, so it cannot starve replication.
#pragma once

#include <cstdint>
#include <deque>

#include "base/units.h"

namespace tidemark::bandwidth {

class LinkWindow {
 public:
  // `round_trip` is the shortest that any of these bytes took.
  void add_delivered(std::uint64_t bytes, Nanos round_trip, Nanos now);
  std::uint64_t bytes() const { return static_cast<std::uint64_t>(window_bytes_); }
  // One late sample may be just a busy host.
  bool has_standing_queue() const { return queued_samples_ > 1; }
  // It carries most of what it did when it was last full. Never before it has been full once:
  // needless care raises the lag. See journal/decisions/horizon.md.
  bool is_nearly_full() const;

 private:
  void end_sample(double bytes_per_second, Nanos round_trip);
  void learn_capacity(Nanos round_trip);

  double window_bytes_ = 4 * kMiB;
  Nanos base_round_trip_ = Nanos::max();
  int queued_samples_ = 0;  // Each counts the latest run of them.
  int clear_samples_ = 0;
  std::uint64_t samples_ = 0;
  std::uint64_t full_at_sample_ = 0;
  bool was_late_ = false;     // The last sample.
  double capacity_ = 0;       // In bytes a second. Zero if it has not been full lately.
  std::deque<double> rates_;  // Of the last few samples, in bytes a second.
  Nanos sample_start_{};
  std::uint64_t sample_bytes_ = 0;
  Nanos sample_round_trip_ = Nanos::max();
};

}  // namespace tidemark::bandwidth
