#include "map/netlink.h"

#include <linux/nbd-netlink.h>
#include <linux/nbd.h>
#include <netlink/genl/ctrl.h>
#include <netlink/genl/genl.h>

#include "base/check.h"
#include "map/machine.h"

namespace tidemark::map {
namespace {

constexpr std::uint64_t kForeverSeconds = INT32_MAX;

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

Result<int> Netlink::connect(const std::string& backend, int socket, std::uint64_t size) {
  return call(NBD_CMD_CONNECT, "connect", [&](nl_msg* message) {
    nla_put_string(message, NBD_ATTR_BACKEND_IDENTIFIER, backend.c_str());
    nla_put_u64(message, NBD_ATTR_SIZE_BYTES, size);
    nla_put_u64(message, NBD_ATTR_BLOCK_SIZE_BYTES, kSectorBytes);
    // Every answered write is durable, so the device has no cache, and an fsync sends no flush.
    nla_put_u64(message, NBD_ATTR_SERVER_FLAGS, NBD_FLAG_HAS_FLAGS | NBD_FLAG_SEND_TRIM);
    nla_put_u64(message, NBD_ATTR_TIMEOUT, 0);  // A slow request never ends its connection.
    nla_put_u64(message, NBD_ATTR_DEAD_CONN_TIMEOUT, kForeverSeconds);
    put_socket(message, socket);
  });
}

Status Netlink::reconnect(int index, const std::string& backend, int socket) {
  TRY(call(NBD_CMD_RECONFIGURE, "reconnect", [&](nl_msg* message) {
    nla_put_u32(message, NBD_ATTR_INDEX, index);
    nla_put_string(message, NBD_ATTR_BACKEND_IDENTIFIER, backend.c_str());
    put_socket(message, socket);
  }));
  return {};
}

Status Netlink::resize(int index, const std::string& backend, std::uint64_t size) {
  TRY(call(NBD_CMD_RECONFIGURE, "resize", [&](nl_msg* message) {
    nla_put_u32(message, NBD_ATTR_INDEX, index);
    nla_put_string(message, NBD_ATTR_BACKEND_IDENTIFIER, backend.c_str());
    nla_put_u64(message, NBD_ATTR_SIZE_BYTES, size);
  }));
  return {};
}

Status Netlink::disconnect(int index) {
  TRY(call(NBD_CMD_DISCONNECT, "disconnect",
           [&](nl_msg* message) { nla_put_u32(message, NBD_ATTR_INDEX, index); }));
  return {};
}

}  // namespace tidemark::map
