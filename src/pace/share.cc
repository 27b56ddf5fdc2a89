#include "pace/share.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace tidemark::pace {
namespace {

constexpr std::uint64_t kFirstStepBytes = 256 * kKiB;
constexpr std::uint64_t kLeastLinkWindowBytes = 1 * kMiB;
constexpr std::uint64_t kIdleWeightBytes = 512;  // Under a cap, keeps an idle shard's cuts moving.
constexpr Nanos kSampleLength = 100ms;
constexpr std::size_t kSamplesKept = 20;
// Above 1, so that the estimate can grow and late acknowledgements do not idle the link.
constexpr double kWindowGain = 2.5;
constexpr Nanos kControlDelay = 10ms;

// Growth is bounded, so that a shard that cannot use a window does not keep it from the others.
std::uint64_t wanted(const Demand& demand) {
  return demand.in_flight_bytes +
         std::min(demand.waiting_bytes, demand.in_flight_bytes + kFirstStepBytes);
}

}  // namespace

std::vector<Share> share_out(const std::vector<Demand>& demands, std::uint64_t link_window_bytes,
                             std::uint64_t cap) {
  std::vector<std::size_t> oldest_first(demands.size());
  std::iota(oldest_first.begin(), oldest_first.end(), 0);
  std::ranges::stable_sort(oldest_first, {}, [&](std::size_t i) { return demands[i].next_cut; });

  std::vector<Share> shares(demands.size());
  std::uint64_t left = link_window_bytes;
  for (const std::size_t i : oldest_first) {
    const std::uint64_t taken = std::min(wanted(demands[i]), left);
    shares[i].window_bytes = taken;
    left -= taken;
  }
  const auto weights =
      static_cast<double>(link_window_bytes - left + kIdleWeightBytes * demands.size());
  for (Share& share : shares) {
    if (cap > 0) {
      const double part = static_cast<double>(share.window_bytes + kIdleWeightBytes) / weights;
      share.bytes_per_second = 1 + static_cast<std::uint64_t>(static_cast<double>(cap) * part);
    }
    // Rounded, so that a link with room needs no new grants.
    if (left > 0) {
      share.window_bytes = std::max(kFreeWindowBytes, std::bit_ceil(2 * share.window_bytes));
    }
  }
  return shares;
}

void LinkEstimate::add_delivered(std::uint64_t bytes, Nanos now) {
  sample_bytes_ += bytes;
  if (now - sample_start_ < kSampleLength) return;
  rates_.push_back(static_cast<double>(sample_bytes_) / to_seconds(now - sample_start_));
  if (rates_.size() > kSamplesKept) rates_.pop_front();
  sample_start_ = now;
  sample_bytes_ = 0;
}

std::uint64_t LinkEstimate::window_bytes(Nanos round_trip, std::uint64_t cap) const {
  double rate = rates_.empty() ? 0 : std::ranges::max(rates_);
  if (cap > 0) rate = std::min(rate, static_cast<double>(cap));
  const double bytes = kWindowGain * rate * to_seconds(round_trip + kControlDelay);
  return std::max(kLeastLinkWindowBytes, static_cast<std::uint64_t>(bytes));
}

}  // namespace tidemark::pace
