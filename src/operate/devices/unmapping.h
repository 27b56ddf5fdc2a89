// Takes devices away while no mapper runs. Neither call waits long for a node that is sick.
#pragma once

#include "devices/kernel_devices.h"

namespace tidemark::devices {

// Stops their databases, and removes each device that nothing uses, with a line on the standard
// output. Fails if one is left. `is_forced`: all go at once.
Status unmap(KernelDevices& kernel, Targets& targets, const std::vector<Device>& devices,
             bool is_forced);

// Unmounts and removes every device, in the end by force: one that outlived its node would keep the
// host from going off.
Status unmap_for_shutdown(KernelDevices& kernel);

}  // namespace tidemark::devices
