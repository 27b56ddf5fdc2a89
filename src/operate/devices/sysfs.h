// This host's mapped devices, as /dev/tidemark and sysfs show them. No call waits for a node.
#pragma once

#include <filesystem>

#include "devices/child.h"
#include "devices/machine.h"

namespace tidemark::devices {

// The driver resends what a dead connection held only when the request's timer fires.
inline constexpr Nanos kResendAfter = 1s;

std::filesystem::path link_of(const Device& device);
std::string path_of(const Device& device);   // /dev/nbdN.
std::string label_of(const Device& device);  // The kernel keeps it, as the device's `backend`.

struct Links {
  std::vector<Device> devices;
  // Their devices were disconnected, and the numbers may go to other volumes.
  std::vector<std::filesystem::path> stale;
};
Result<Links> read_links();  // Of every node. Needs no privilege.

struct Traffic {
  std::uint64_t reads_under_way = 0;
  std::uint64_t writes_under_way = 0;
  std::uint64_t writes_done = 0;
  std::uint64_t all_done = 0;  // With reads and discards.
};
Traffic traffic_of(const Device& device);

// Gives later requests this timer. Linux 6.12 holds them back until the earlier ones have ended.
Result<Child> tune(const Device& device, Nanos timer = kResendAfter);

}  // namespace tidemark::devices
