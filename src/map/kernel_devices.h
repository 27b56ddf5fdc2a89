// A node's nbd devices, under /dev/tidemark. All that it knows of one is in that link and in the
// kernel's label for the device, so a new process carries on where another was killed.
#pragma once

#include "config/config.h"
#include "map/machine.h"
#include "map/netlink.h"

namespace tidemark::map {

class KernelDevices : public Devices {
 public:
  KernelDevices(Netlink netlink, config::Node node)
      : netlink_(std::move(netlink)), node_(std::move(node)) {}

  Result<std::vector<Device>> list() override;
  Status add(Device device) override;
  Status reconnect(const Device& device) override;
  Status resize(const Device& device, std::uint64_t size) override;
  Status remove(const Device& device) override;
  // By a mount, or by a stacked device. This opens it, and so may wait for its node.
  static bool is_claimed(const Device& device);

 private:
  std::string label_of(const Device& device) const;

  Netlink netlink_;
  config::Node node_;
};

}  // namespace tidemark::map
