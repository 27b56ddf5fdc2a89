#include "cut/crowding.h"

#include <algorithm>

namespace tidemark::cut {
namespace {

constexpr Nanos kCrowded = 1ms;  // A machine with a core to spare is prompter.
constexpr Nanos kSwamped = 3ms;
constexpr Nanos kMemory = 1s;  // The relief must not pass for a cure at once.
constexpr Nanos kLongestPeriod = 100ms;

Nanos lower_median(auto values) {
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace

Nanos Lateness::median() const { return std::max(lower_median(latest_), 0ns); }

void Crowding::note(std::vector<Nanos> lateness_of_each_host, Nanos now) {
  if (lateness_of_each_host.empty()) return;
  const Nanos lateness = lower_median(std::move(lateness_of_each_host));
  const int needed = (lateness > kCrowded ? 1 : 0) + (lateness > kSwamped ? 1 : 0);
  if (needed < doublings_ && now < needed_at_ + kMemory) return;
  doublings_ = needed;
  needed_at_ = now;
}

Nanos Crowding::stretched(Nanos period) const {
  return std::max(period, std::min(period * (1 << doublings_), kLongestPeriod));
}

}  // namespace tidemark::cut
