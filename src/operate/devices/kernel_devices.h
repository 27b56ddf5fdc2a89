// A node's nbd devices, under /dev/tidemark. All that it needs to know of one is in that link and
// in the kernel's label for the device, so a new process carries on where another was killed.
#pragma once

#include <map>

#include "config/config.h"
#include "devices/growth.h"

namespace tidemark::devices {

class KernelDevices : public Devices {
 public:
  // With no node it has the devices of all, and can only take them away.
  explicit KernelDevices(Netlink netlink, std::optional<config::Node> node = {},
                         IsConnected is_connected = {})
      : netlink_(std::move(netlink)),
        node_(std::move(node)),
        is_connected_(std::move(is_connected)) {}

  Result<std::vector<Device>> list() override;
  Status add(Device device) override;
  Status reconnect(const Device& device) override;
  Result<Grown> grow(const Device& device, std::uint64_t size) override;
  Result<Released> release(const Device& device) override;
  Status keep(const Device& device) override;
  Status remove(const Device& device) override;

 private:
  struct Work {
    bool is_kept = false;  // Not known of a device that another process has left.
    std::optional<Growth> growth;
    Child flush;
    std::optional<Time> flushed_at;  // While it is being released.
  };

  Netlink netlink_;
  std::optional<config::Node> node_;
  IsConnected is_connected_;
  std::map<std::string, Work> work_;  // By the device's name.
};

}  // namespace tidemark::devices
