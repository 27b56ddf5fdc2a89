// What clients have asked of an export. Plain data.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/units.h"

namespace tidemark::nbd {

// Reading the clock would cost a request more than all its counting. A prime keeps step with no
// pattern of requests.
inline constexpr std::uint64_t kRequestsPerTiming = 13;

struct Latencies {
  static constexpr std::array<Nanos, 12> kBounds{100us, 250us, 500us, 1ms,   2ms, 5ms,
                                                 10ms,  25ms,  100ms, 250ms, 1s,  10s};
  std::array<std::uint64_t, kBounds.size() + 1> counts{};  // Up to each bound, and beyond.
  Nanos sum{};

  void add(Nanos time) {
    ++counts[std::ranges::lower_bound(kBounds, time) - kBounds.begin()];
    sum += time;
  }
  void add(const Latencies& other) {
    std::ranges::transform(counts, other.counts, counts.begin(), std::plus());
    sum += other.sum;
  }
};

struct Usage {
  struct Requests {
    std::uint64_t count = 0;
    std::uint64_t bytes = 0;
    Latencies latencies;  // From when all of it had arrived until its reply was ready.

    void add(const Requests& other) {
      count += other.count;
      bytes += other.bytes;
      latencies.add(other.latencies);
    }
  };
  Requests reads;
  Requests writes;  // Trims and zeroes count, with no bytes.
  std::uint64_t errors = 0;
  std::uint64_t clients = 0;  // Now.

  void add(const Usage& other) {
    reads.add(other.reads);
    writes.add(other.writes);
    errors += other.errors;
    clients += other.clients;
  }
};

}  // namespace tidemark::nbd
