// The commands of Linux's nbd driver, as in <linux/nbd-netlink.h>.
#pragma once

#include <chrono>
#include <memory>
#include <optional>

#include "devices/machine.h"

struct nl_sock;

namespace tidemark::devices {

class Netlink {
 public:
  static Result<Netlink> open();

  // Gives the index of a free device, which the kernel makes if there is none. `socket` has
  // finished its handshake, and the kernel keeps its own reference to it. It also keeps the
  // device's label, and reconfigures the device only for one who repeats that.
  Result<int> connect(const Device& device, int socket);
  Status reconnect(const Device& device, int socket);
  // A request that takes longer ends its connection, and fails if no other comes in as long again.
  // At first there is no limit. Either way, the device must then be tuned.
  Status limit_waits(const Device& device, std::optional<std::chrono::seconds> limit);
  Status resize(const Device& device, std::uint64_t size);  // See devices/growth.h.
  Status disconnect_at_last_close(const Device& device, bool does);
  Status disconnect(const Device& device);

 private:
  Netlink(std::shared_ptr<nl_sock> socket, int family)
      : socket_(std::move(socket)), family_(family) {}
  template <typename Fill>
  Result<int> call(std::uint8_t command, std::string_view action, Fill fill);
  template <typename Fill>
  Status reconfigure(const Device& device, std::string_view action, Fill fill);

  std::shared_ptr<nl_sock> socket_;
  int family_;
};

}  // namespace tidemark::devices
