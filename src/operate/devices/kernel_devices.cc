#include "devices/kernel_devices.h"

#include <libnbd.h>
#include <sys/socket.h>

#include "devices/sysfs.h"
#include "os/descriptor.h"

namespace tidemark::devices {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kPassingUse = 3s;  // As by udev, which looks at a device that was written to.
// The driver must never wait for room: it would hold a lock that a disconnection needs, and a
// signal could interrupt it in mid-request. Its queue bounds what it sends: see tune().
constexpr int kSendBufferBytes = INT32_MAX / 2;

using Connection = std::unique_ptr<nbd_handle, decltype(&nbd_close)>;

// Closing it says no goodbye, so the kernel can go on with its socket.
Result<Connection> connect(const config::Node& node, const Device& device) {
  Connection handle(nbd_create(), nbd_close);
  if (!handle || nbd_set_export_name(handle.get(), device.export_name.c_str()) != 0 ||
      nbd_set_request_structured_replies(handle.get(), false) != 0 ||
      nbd_connect_unix(handle.get(), node.nbd_socket.c_str()) != 0) {
    return fail("cannot open {} at {}: {}", device.name, node.nbd_socket, nbd_get_error());
  }
  if (setsockopt(nbd_aio_get_fd(handle.get()), SOL_SOCKET, SO_SNDBUFFORCE, &kSendBufferBytes,
                 sizeof kSendBufferBytes) != 0) {
    return os::cannot("enlarge the buffer of", node.nbd_socket);
  }
  return handle;
}

}  // namespace

Result<std::vector<Device>> KernelDevices::list() {
  Child::reap();
  auto links = read_links();
  TRY(links);
  for (const fs::path& link : links->stale) {
    if (unlink(link.c_str()) != 0 && errno != ENOENT) return os::cannot("remove", link.string());
  }
  std::erase_if(links->devices,
                [&](const Device& one) { return node_ && one.node != node_->name; });
  return std::move(links->devices);
}

Status KernelDevices::add(Device device) {
  const fs::path link = link_of(device);
  std::error_code error;
  if (fs::is_symlink(link, error)) return fail("another node has mapped {}", link.string());
  device.node = node_->name;
  const auto connection = connect(*node_, device);
  TRY(connection);
  const auto index = netlink_.connect(device, nbd_aio_get_fd(connection->get()));
  TRY(index);
  device.index = *index;
  auto tuning = tune(device);
  if (tuning) tuning->wait_for(1s);
  work_[device.name] = {.is_kept = tuning.has_value()};
  fs::create_directories(link.parent_path(), error);
  fs::create_symlink(path_of(device), link, error);
  if (!error) return {};
  TRY(netlink_.disconnect(device));
  return os::cannot("make", link.string(), error.value());
}

Status KernelDevices::reconnect(const Device& device) {
  const auto connection = connect(*node_, device);
  TRY(connection);
  work_[device.name].growth.reset();
  return netlink_.reconnect(device, nbd_aio_get_fd(connection->get()));
}

Result<Grown> KernelDevices::grow(const Device& device, std::uint64_t size) {
  std::optional<Growth>& growth = work_[device.name].growth;
  if (!growth) growth.emplace();
  const auto grown = growth->advance(netlink_, device, size, is_connected_);
  if (grown != Grown::kNotYet) growth.reset();
  return grown;
}

// Only the kernel knows every user: a mount in any namespace, a stacked device, or a program.
Result<Released> KernelDevices::release(const Device& device) {
  Work& work = work_[device.name];
  if (!work.flushed_at) {
    work.is_kept = false;
    TRY(netlink_.disconnect_at_last_close(device, true));
    auto flush = Child::run({"blockdev", "--flushbufs", path_of(device)});
    TRY(flush);
    work.flush = std::move(*flush);
    work.flushed_at = now();
  }
  if (work.flush.is_running()) work.flushed_at = now();
  return now() - *work.flushed_at < kPassingUse ? Released::kNotYet : Released::kInUse;
}

Status KernelDevices::keep(const Device& device) {
  Work& work = work_[device.name];
  if (work.is_kept) return {};
  work = {};
  TRY(netlink_.disconnect_at_last_close(device, false));
  TRY(tune(device));
  work.is_kept = true;
  return {};
}

Status KernelDevices::remove(const Device& device) {
  if (unlink(link_of(device).c_str()) != 0) return os::cannot("remove", link_of(device).string());
  return netlink_.disconnect(device);
}

}  // namespace tidemark::devices
