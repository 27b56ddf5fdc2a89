// Gives a device its new size, without the risk of hanging the host.
//
// To resize, Linux 6.12 waits for the device's requests, and no nbd device can be reconnected or
// removed meanwhile. Had the node died, nothing would end that wait. So a device grows in a moment
// without requests if there is one, and for that moment its requests have a time limit.
// See journal/bugs/growth-hangs-the-mapper.md.
#pragma once

#include <functional>
#include <optional>

#include "devices/child.h"
#include "devices/machine.h"
#include "devices/netlink.h"

namespace tidemark::devices {

// Asks the node anew.
using IsConnected = std::function<bool(const Device&)>;

class Growth {
 public:
  // Call it in every round, until the device has grown or broken. After a reconnection, use
  // another.
  Result<Grown> advance(Netlink& netlink, const Device& device, std::uint64_t size,
                        const IsConnected& is_connected);

 private:
  Result<bool> has_drained_promptly(const Device& device);
  bool have_earlier_requests_ended(const Device& device);

  Time began_ = now();
  Child tuning_;
  std::optional<Time> draining_since_;
  std::optional<std::uint64_t> drained_at_;  // As Traffic::all_done counts.
};

}  // namespace tidemark::devices
