// Counts durations in buckets that are at most 1.6% wide. Not thread-safe: keep one each, and add.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <vector>

#include "workload/load.h"

namespace tidemark::workload {

class Histogram {
 public:
  void record(Nanos time) {
    const auto value = static_cast<std::uint64_t>(std::max(time, 0ns).count());
    const std::size_t shift = std::bit_width(value >> 7);
    const std::size_t bucket = shift * 64 + (value >> shift);
    if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
    ++buckets_[bucket];
    ++count_;
    max_ = std::max(max_, time);
  }

  void add(const Histogram& other) {
    buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
    for (std::size_t i = 0; i < other.buckets_.size(); ++i) buckets_[i] += other.buckets_[i];
    count_ += other.count_;
    max_ = std::max(max_, other.max_);
  }

  Distribution summary() const {
    return {count_, percentile(0.5), percentile(0.99), percentile(0.999), max_};
  }

 private:
  Nanos percentile(double share) const {
    const auto rank = static_cast<std::uint64_t>(std::ceil(share * static_cast<double>(count_)));
    std::uint64_t seen = 0;
    for (std::size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
      seen += buckets_[bucket];
      if (seen < rank) continue;
      const std::size_t shift = bucket < 128 ? 0 : bucket / 64 - 1;
      return std::min(max_, Nanos(((bucket - shift * 64 + 1) << shift) - 1));
    }
    return max_;
  }

  std::vector<std::uint32_t> buckets_;
  std::uint64_t count_ = 0;
  Nanos max_{};
};

}  // namespace tidemark::workload
