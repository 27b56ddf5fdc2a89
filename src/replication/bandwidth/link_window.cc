#include "bandwidth/link_window.h"

#include <algorithm>
#include <utility>

namespace tidemark::bandwidth {
namespace {

constexpr double kLeastWindowBytes = 256 * kKiB;
constexpr Nanos kShortestSample = 100ms;
constexpr std::size_t kSamplesKept = 5;
constexpr Nanos kControlDelay = 10ms;  // From a report to its grant.

constexpr double kRise = 1.25;
constexpr double kShrink = 0.9;
constexpr double kGrowth = 1.1;
constexpr double kFastGrowth = 1.5;
constexpr int kSamplesBeforeFastGrowth = 3;
constexpr int kSamplesBeforeNewBase = 12;

// The most that the window may be, in round trips' worth of the measured rate.
constexpr double kMostWhenClear = 6;
constexpr double kMostWhenQueued = 2;

constexpr Nanos kLeastQueue = 5ms;
constexpr double kNearlyFull = 0.6;  // Of the capacity.
constexpr std::uint64_t kSamplesToForgetCapacity = 5000;

}  // namespace

bool LinkWindow::is_nearly_full() const {
  return capacity_ > 0 && std::ranges::max(rates_) >= kNearlyFull * capacity_;
}

void LinkWindow::learn_capacity(Nanos round_trip) {
  const bool is_late = round_trip - base_round_trip_ > kLeastQueue;
  ++samples_;
  if (std::exchange(was_late_, is_late) && is_late) {
    capacity_ = std::ranges::max(rates_);
    full_at_sample_ = samples_;
  } else if (std::ranges::min(rates_) > capacity_ ||
             samples_ - full_at_sample_ > kSamplesToForgetCapacity) {
    capacity_ = 0;
  }
}

void LinkWindow::add_delivered(std::uint64_t bytes, Nanos round_trip, Nanos now) {
  if (round_trip <= 0ns) return;
  sample_bytes_ += bytes;
  sample_round_trip_ = std::min(sample_round_trip_, round_trip);
  base_round_trip_ = std::min(base_round_trip_, round_trip);
  if (now - sample_start_ < std::max(kShortestSample, 2 * base_round_trip_)) return;
  end_sample(static_cast<double>(sample_bytes_) / to_seconds(now - sample_start_),
             sample_round_trip_);
  sample_start_ = now;
  sample_bytes_ = 0;
  sample_round_trip_ = Nanos::max();
}

void LinkWindow::end_sample(double bytes_per_second, Nanos round_trip) {
  const bool is_rising = !rates_.empty() && bytes_per_second > kRise * std::ranges::max(rates_);
  rates_.push_back(bytes_per_second);
  if (rates_.size() > kSamplesKept) rates_.pop_front();
  learn_capacity(round_trip);
  const double pipe = std::ranges::max(rates_) * to_seconds(base_round_trip_ + kControlDelay);

  if (round_trip - base_round_trip_ <= base_round_trip_ / 3 + 3ms) {
    queued_samples_ = 0;
    clear_samples_ = std::min(clear_samples_ + 1, kSamplesBeforeFastGrowth + 1);
    const double growth = clear_samples_ > kSamplesBeforeFastGrowth ? kFastGrowth : kGrowth;
    window_bytes_ = std::clamp(kMostWhenClear * pipe, window_bytes_, growth * window_bytes_);
    return;
  }
  if (is_rising) return;  // TCP is still opening its own window, and says nothing of the link.
  clear_samples_ = 0;
  window_bytes_ =
      std::max(kLeastWindowBytes, std::min(kShrink * window_bytes_, kMostWhenQueued * pipe));
  if (++queued_samples_ >= kSamplesBeforeNewBase) {
    base_round_trip_ = round_trip;
    queued_samples_ = 0;
  }
}

}  // namespace tidemark::bandwidth
