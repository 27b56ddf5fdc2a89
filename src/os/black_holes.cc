#include "os/black_holes.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace tidemark::os {
namespace {
constexpr std::size_t kSmallBytes = 1024;
constexpr std::size_t kSmallestBytes = 512;  // With its headers, every IPv4 host must take it.
constexpr Nanos kMemory = 30min;             // To find out again stalls the connections once more.
}  // namespace

void BlackHoleWatch::note(const TcpFlow& flow) {
  if (std::exchange(stuck_at_bytes_, flow.acknowledged_bytes) != flow.acknowledged_bytes) {
    last_try_ = vain_tries_ = 0;
  }
  if (flow.timeouts <= last_try_ || !flow.has_heard_since_sending ||
      flow.unacknowledged_bytes <= kSmallestBytes) {
    return;
  }
  last_try_ = flow.timeouts;
  ++vain_tries_;
}

bool BlackHoleWatch::is_convinced(const TcpFlow& flow) const {
  return vain_tries_ >= 2 && flow.acknowledged_bytes == stuck_at_bytes_;
}

std::size_t BlackHoles::note(const std::string& peer, Nanos now) {
  if (now >= std::exchange(until_, now + kMemory)) limits_.clear();
  const std::size_t limit = limits_.contains(peer) ? kSmallestBytes : kSmallBytes;
  return limits_[peer] = limit;
}

std::size_t BlackHoles::packet_bytes(const std::string& peer, Nanos now) const {
  if (now >= until_ || (limits_.size() < 2 && !limits_.contains(peer))) return kNoLimit;
  return std::ranges::min(std::views::values(limits_));
}

}  // namespace tidemark::os
