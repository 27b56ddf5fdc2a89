#include "map/kernel_devices.h"

#include <fcntl.h>
#include <libnbd.h>

#include <filesystem>
#include <fstream>

#include "os/descriptor.h"

namespace tidemark::map {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFolder = "/dev/tidemark";
// The driver resends what a dead connection held only when the request's timer fires.
constexpr int kResendMilliseconds = 1000;

fs::path link_of(const Device& device) { return fs::path(kFolder) / device.name; }
std::string node_of(const Device& device) { return fmt::format("/dev/nbd{}", device.index); }
std::string attribute_of(const Device& device, std::string_view name) {
  return fmt::format("/sys/block/nbd{}/{}", device.index, name);
}

using Connection = std::unique_ptr<nbd_handle, decltype(&nbd_close)>;

// Closing it says no goodbye, so the kernel can go on with its socket.
Result<Connection> connect(const config::Node& node, const Device& device) {
  Connection handle(nbd_create(), nbd_close);
  if (!handle || nbd_set_export_name(handle.get(), device.export_name.c_str()) != 0 ||
      nbd_set_request_structured_replies(handle.get(), false) != 0 ||
      nbd_connect_unix(handle.get(), node.nbd_socket.c_str()) != 0) {
    return fail("cannot open {} at {}: {}", device.name, node.nbd_socket, nbd_get_error());
  }
  return handle;
}

}  // namespace

std::string KernelDevices::label_of(const Device& device) const {
  return fmt::format("{} {} {} {}", device.name, node_.name, device.target, device.export_name);
}

Result<std::vector<Device>> KernelDevices::list() try {
  std::vector<Device> devices;
  if (!fs::exists(kFolder)) return devices;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(kFolder)) {
    if (!entry.is_symlink()) continue;
    const fs::path in_sysfs = "/sys/block" / fs::read_symlink(entry).filename();
    Device device;
    std::string node;
    std::ifstream(in_sysfs / "backend") >> device.name >> node >> device.target >>
        device.export_name;
    // Someone has disconnected it, and its number may go to another volume.
    if (link_of(device) != entry.path()) {
      fs::remove(entry);
    } else if (node == node_.name) {
      std::ifstream(in_sysfs / "size") >> device.size;
      device.size *= kSectorBytes;
      device.index = std::stoi(in_sysfs.filename().string().substr(std::size("nbd") - 1));
      devices.push_back(std::move(device));
    }
  }
  return devices;
} catch (const fs::filesystem_error& error) {
  return os::cannot("read", kFolder, error.code().value());
}

Status KernelDevices::add(Device device) {
  const fs::path link = link_of(device);
  std::error_code error;
  if (fs::is_symlink(link, error)) return fail("another node has mapped {}", link.string());
  const auto connection = connect(node_, device);
  TRY(connection);
  const auto index =
      netlink_.connect(label_of(device), nbd_aio_get_fd(connection->get()), device.size);
  TRY(index);
  device.index = *index;
  std::ofstream(attribute_of(device, "queue/io_timeout")) << kResendMilliseconds;
  fs::create_directories(link.parent_path(), error);
  fs::create_symlink(node_of(device), link, error);
  if (!error) return {};
  TRY(netlink_.disconnect(device.index));
  return os::cannot("make", link.string(), error.value());
}

Status KernelDevices::reconnect(const Device& device) {
  const auto connection = connect(node_, device);
  TRY(connection);
  return netlink_.reconnect(device.index, label_of(device), nbd_aio_get_fd(connection->get()));
}

Status KernelDevices::resize(const Device& device, std::uint64_t size) {
  return netlink_.resize(device.index, label_of(device), size);
}

Status KernelDevices::remove(const Device& device) {
  if (unlink(link_of(device).c_str()) != 0) return os::cannot("remove", link_of(device).string());
  return netlink_.disconnect(device.index);
}

bool KernelDevices::is_claimed(const Device& device) {
  const os::Descriptor file(open(node_of(device).c_str(), O_RDONLY | O_EXCL | O_CLOEXEC));
  return !file.is_open() && errno == EBUSY;
}

}  // namespace tidemark::map
