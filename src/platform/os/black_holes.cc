#include "os/black_holes.h"

#include <algorithm>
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

std::size_t BlackHoles::note(const Peer& peer, std::size_t tried, Nanos now) {
  Site& site = sites_[peer.site];
  if (now >= site.until) site = {};
  site.peers.insert(peer.name);
  site.until = now + kMemory;
  return site.limit = std::min(site.limit, tried == kNoLimit ? kSmallBytes : kSmallestBytes);
}

std::size_t BlackHoles::packet_bytes(const Peer& peer, Nanos now) const {
  const auto found = sites_.find(peer.site);
  if (found == sites_.end()) return kNoLimit;
  const auto& [peers, limit, until] = found->second;
  return now < until && (peers.size() > 1 || peers.contains(peer.name)) ? limit : kNoLimit;
}

}  // namespace tidemark::os
