#include "devices/unmapping.h"

#include <fmt/format.h>

#include <set>
#include <thread>

#include "devices/sysfs.h"

namespace tidemark::devices {
namespace {

constexpr Nanos kPoll = 50ms;
constexpr Nanos kPulseInterval = 5s;
constexpr Nanos kSilenceLimit = 15s;
// Together within the TimeoutStopSec of tidemark-devices.service.
constexpr Nanos kUnmountPatience = 60s;
constexpr Nanos kSyncPatience = 30s;

// Tells whether a device that is waited for still answers.
class Pulse {
 public:
  Status check(const Device& device) {
    if (now() - well_at_ < kPulseInterval) return {};
    const Traffic traffic = traffic_of(device);
    const bool writes_move = traffic.writes_under_way == 0 || traffic.writes_done != writes_done_;
    if (writes_move && !read_.is_running()) {
      // A request that waits for a connection shows nowhere, so this sends one of its own.
      auto read = Child::run({"dd", "if=" + path_of(device), "iflag=direct", "bs=4K", "count=1"});
      TRY(read);
      read_ = std::move(*read);
      writes_done_ = traffic.writes_done;
      well_at_ = now();
    }
    if (now() - well_at_ < kSilenceLimit) return {};
    return fail("{} gets no answer from {}", device.name, device.node);
  }

 private:
  Time well_at_ = now();
  Child read_;
  std::uint64_t writes_done_ = 0;
};

void say_unmapped(const Device& device) { fmt::print("Unmapped {}.\n", device.name); }

Status forget_those_that_went(KernelDevices& kernel, std::vector<Device>& devices) {
  const auto mapped = kernel.list();
  TRY(mapped);
  std::erase_if(devices, [&](const Device& device) {
    if (std::ranges::count(*mapped, device.name, &Device::name) > 0) return false;
    say_unmapped(device);
    return true;
  });
  return {};
}

Status remove_all(KernelDevices& kernel, std::vector<Device> devices) {
  TRY(forget_those_that_went(kernel, devices));
  for (const Device& device : devices) {
    TRY(kernel.remove(device));
    say_unmapped(device);
  }
  return {};
}

// Leaves in `devices` those that have not gone.
Status release_all(KernelDevices& kernel, Targets& targets, std::vector<Device>& devices) {
  std::map<std::string, Pulse> pulses;
  for (;; std::this_thread::sleep_for(kPoll)) {
    TRY(forget_those_that_went(kernel, devices));
    std::vector<std::string> in_use;
    for (const Device& device : devices) {
      if (const Status well = pulses[device.name].check(device); !well) {
        return fail("{}, so it is left mapped. Start that node and `tidemark map`, or add --yes",
                    well.error().message);
      }
      if (targets.is_stopping(device.target)) continue;
      const auto released = kernel.release(device);
      TRY(released);
      if (released == Released::kInUse) in_use.push_back(device.name);
    }
    if (devices.empty()) return {};
    if (in_use.size() < devices.size()) continue;
    return fail("still mounted, and left mapped: {}. Unmount or close each, or add --yes",
                fmt::join(in_use, ", "));
  }
}

// systemd tries each mount only once, perhaps before its users have ended.
Status unmount_all(KernelDevices& kernel, std::vector<Device>& devices) {
  std::map<std::string, Pulse> pulses;
  std::map<std::string, Child> unmounts;
  const Time deadline = now() + kUnmountPatience;
  Status outcome;
  while (!devices.empty() && now() < deadline) {
    for (const Device& device : devices) {
      // One device's failure must not cut the others' time short.
      if (const Status well = pulses[device.name].check(device); !well) {
        const Status removed = kernel.remove(device);
        outcome = removed ? well : removed;
      } else if (const auto released = kernel.release(device); !released) {
        outcome = std::unexpected(released.error());
      }
    }
    std::this_thread::sleep_for(500ms);
    TRY(forget_those_that_went(kernel, devices));
    for (const Device& device : devices) {
      if (unmounts[device.name].is_running()) continue;
      auto unmount =
          Child::run({"sh", "-c", fmt::format("umount --all-targets {0}p* {0}", path_of(device))});
      TRY(unmount);
      unmounts[device.name] = std::move(*unmount);
    }
  }
  if (devices.empty()) return outcome;
  auto sync = Child::run({"sync"});
  TRY(sync);
  sync->wait_for(kSyncPatience);
  return fail("{} was still in use", devices.front().name);
}

}  // namespace

Status unmap(KernelDevices& kernel, Targets& targets, const std::vector<Device>& devices,
             bool is_forced) {
  std::set<std::string> chosen;
  for (const Device& device : devices) chosen.insert(device.target);
  OwedOrders owed = targets.recall();
  for (const std::string& target : chosen) owed[target].start = true;
  TRY(targets.remember(owed));
  for (const std::string& target : chosen) TRY(targets.begin_stop(target));
  if (is_forced) return remove_all(kernel, devices);
  std::vector<Device> left = devices;
  Status outcome = release_all(kernel, targets, left);
  for (const Device& device : left) TRY(kernel.keep(device));
  return outcome;
}

Status unmap_for_shutdown(KernelDevices& kernel) {
  auto devices = kernel.list();
  TRY(devices);
  Status outcome = unmount_all(kernel, *devices);
  TRY(remove_all(kernel, *devices));
  return outcome;
}

}  // namespace tidemark::devices
