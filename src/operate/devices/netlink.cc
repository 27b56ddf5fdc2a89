#include "devices/netlink.h"

#include <linux/nbd-netlink.h>
#include <linux/nbd.h>
#include <netlink/genl/ctrl.h>
#include <netlink/genl/genl.h>

#include "base/check.h"
#include "devices/sysfs.h"

namespace tidemark::devices {
namespace {

constexpr std::uint64_t kForeverSeconds = INT32_MAX;
constexpr std::uint64_t kSendWriteZeroes = 1 << 6;  // Linux 6.1 ignores it, and has no name for it.

// A timeout of zero: a slow request never ends its connection.
void put_limit(nl_msg* message, std::optional<std::chrono::seconds> limit) {
  nla_put_u64(message, NBD_ATTR_TIMEOUT, limit ? limit->count() : 0);
  nla_put_u64(message, NBD_ATTR_DEAD_CONN_TIMEOUT, limit ? limit->count() : kForeverSeconds);
}

void put_socket(nl_msg* message, int socket) {
  nlattr* sockets = nla_nest_start(message, NBD_ATTR_SOCKETS);
  nlattr* item = nla_nest_start(message, NBD_SOCK_ITEM);
  nla_put_u32(message, NBD_SOCK_FD, socket);
  nla_nest_end(message, item);
  nla_nest_end(message, sockets);
}

int take_index(nl_msg* reply, void* index) {
  if (const nlattr* found = nlmsg_find_attr(nlmsg_hdr(reply), GENL_HDRLEN, NBD_ATTR_INDEX)) {
    *static_cast<int*>(index) = static_cast<int>(nla_get_u32(found));
  }
  return NL_OK;
}

int note_ack(nl_msg*, void* is_done) {
  *static_cast<bool*>(is_done) = true;
  return NL_STOP;
}

}  // namespace

Result<Netlink> Netlink::open() {
  std::shared_ptr<nl_sock> socket(nl_socket_alloc(), nl_socket_free);
  CHECK(socket != nullptr);
  if (const int error = genl_connect(socket.get()); error < 0) {
    return fail("cannot open a netlink socket: {}", nl_geterror(error));
  }
  const int family = genl_ctrl_resolve(socket.get(), NBD_GENL_FAMILY_NAME);
  if (family < 0) return fail("the kernel has no nbd driver: run `modprobe nbd`");
  return Netlink(std::move(socket), family);
}

// A message has a page of room, and the longest backend takes a tenth of that.
template <typename Fill>
Result<int> Netlink::call(std::uint8_t command, std::string_view action, Fill fill) {
  const std::unique_ptr<nl_msg, decltype(&nlmsg_free)> message(nlmsg_alloc(), nlmsg_free);
  CHECK(message != nullptr);
  genlmsg_put(message.get(), NL_AUTO_PORT, NL_AUTO_SEQ, family_, 0, 0, command, NBD_GENL_VERSION);
  fill(message.get());
  int index = -1;
  bool is_done = false;
  nl_socket_modify_cb(socket_.get(), NL_CB_VALID, NL_CB_CUSTOM, take_index, &index);
  nl_socket_modify_cb(socket_.get(), NL_CB_ACK, NL_CB_CUSTOM, note_ack, &is_done);
  int outcome = nl_send_auto(socket_.get(), message.get());
  while (outcome >= 0 && !is_done) outcome = nl_recvmsgs_default(socket_.get());
  if (outcome >= 0) return index;
  return fail("the kernel refuses to {} a device: {}. Its log says why", action,
              nl_geterror(outcome));
}

template <typename Fill>
Status Netlink::reconfigure(const Device& device, std::string_view action, Fill fill) {
  TRY(call(NBD_CMD_RECONFIGURE, action, [&](nl_msg* message) {
    nla_put_u32(message, NBD_ATTR_INDEX, device.index);
    nla_put_string(message, NBD_ATTR_BACKEND_IDENTIFIER, label_of(device).c_str());
    fill(message);
  }));
  return {};
}

Result<int> Netlink::connect(const Device& device, int socket) {
  return call(NBD_CMD_CONNECT, "connect", [&](nl_msg* message) {
    nla_put_string(message, NBD_ATTR_BACKEND_IDENTIFIER, label_of(device).c_str());
    nla_put_u64(message, NBD_ATTR_SIZE_BYTES, device.size);
    nla_put_u64(message, NBD_ATTR_BLOCK_SIZE_BYTES, device.sector_bytes);
    // Every answered write is durable, so the device has no cache, and an fsync sends no flush.
    nla_put_u64(message, NBD_ATTR_SERVER_FLAGS,
                NBD_FLAG_HAS_FLAGS | NBD_FLAG_SEND_TRIM | kSendWriteZeroes);
    put_limit(message, std::nullopt);
    put_socket(message, socket);
  });
}

Status Netlink::reconnect(const Device& device, int socket) {
  return reconfigure(device, "reconnect", [&](nl_msg* message) { put_socket(message, socket); });
}

Status Netlink::limit_waits(const Device& device, std::optional<std::chrono::seconds> limit) {
  return reconfigure(device, "time", [&](nl_msg* message) { put_limit(message, limit); });
}

Status Netlink::resize(const Device& device, std::uint64_t size) {
  return reconfigure(device, "resize", [&](nl_msg* message) {
    nla_put_u64(message, NBD_ATTR_SIZE_BYTES, size);
    put_limit(message, std::nullopt);  // Takes effect afterwards, even if this process is killed.
  });
}

Status Netlink::disconnect_at_last_close(const Device& device, bool does) {
  return reconfigure(device, does ? "release" : "keep", [&](nl_msg* message) {
    nla_put_u64(message, NBD_ATTR_CLIENT_FLAGS, does ? NBD_CFLAG_DISCONNECT_ON_CLOSE : 0);
  });
}

Status Netlink::disconnect(const Device& device) {
  TRY(call(NBD_CMD_DISCONNECT, "disconnect",
           [&](nl_msg* message) { nla_put_u32(message, NBD_ATTR_INDEX, device.index); }));
  return {};
}

}  // namespace tidemark::devices
