// The commands of Linux's nbd driver, as in <linux/nbd-netlink.h>.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/result.h"

struct nl_sock;

namespace tidemark::map {

class Netlink {
 public:
  static Result<Netlink> open();

  // Gives the index of a free device, which the kernel makes if there is none. `socket` has
  // finished its handshake, and the kernel keeps its own reference to it. `backend` shows in sysfs,
  // and the kernel reconfigures the device only for one who repeats it.
  Result<int> connect(const std::string& backend, int socket, std::uint64_t size);
  Status reconnect(int index, const std::string& backend, int socket);
  Status resize(int index, const std::string& backend, std::uint64_t size);
  Status disconnect(int index);

 private:
  Netlink(std::shared_ptr<nl_sock> socket, int family)
      : socket_(std::move(socket)), family_(family) {}
  template <typename Fill>
  Result<int> call(std::uint8_t command, std::string_view action, Fill fill);

  std::shared_ptr<nl_sock> socket_;
  int family_;
};

}  // namespace tidemark::map
