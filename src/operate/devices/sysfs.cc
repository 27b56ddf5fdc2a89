#include "devices/sysfs.h"

#include <array>
#include <fstream>

#include "os/descriptor.h"

namespace tidemark::devices {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFolder = "/dev/tidemark";

fs::path folder_of(const Device& device) { return fmt::format("/sys/block/nbd{}", device.index); }

}  // namespace

fs::path link_of(const Device& device) { return fs::path(kFolder) / device.name; }

std::string path_of(const Device& device) { return fmt::format("/dev/nbd{}", device.index); }

std::string label_of(const Device& device) {
  return fmt::format("{} {} {} {}", device.name, device.node, device.target, device.export_name);
}

Result<Links> read_links() try {
  Links links;
  if (!fs::exists(kFolder)) return links;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(kFolder)) {
    std::error_code is_no_link;  // Or no longer.
    const std::string disk = fs::read_symlink(entry, is_no_link).filename();
    // An LVM group named "tidemark" has its links here too.
    if (is_no_link || !disk.starts_with("nbd")) continue;
    Device device;
    std::ifstream(fs::path("/sys/block") / disk / "backend") >> device.name >> device.node >>
        device.target >> device.export_name;
    if (link_of(device) != entry.path()) {
      links.stale.push_back(entry);
      continue;
    }
    device.index = std::stoi(disk.substr(std::size("nbd") - 1));
    std::ifstream(folder_of(device) / "size") >> device.size;
    device.size *= kSectorBytes;
    links.devices.push_back(std::move(device));
  }
  return links;
} catch (const fs::filesystem_error& error) {
  return os::cannot("read", kFolder, error.code().value());
}

// The fields are in the kernel's Documentation/block/stat.rst.
Traffic traffic_of(const Device& device) {
  Traffic traffic;
  std::ifstream(folder_of(device) / "inflight") >> traffic.reads_under_way >>
      traffic.writes_under_way;
  std::ifstream stat(folder_of(device) / "stat");
  std::array<std::uint64_t, 12> fields{};
  for (std::uint64_t& field : fields) stat >> field;
  traffic.writes_done = fields[4];
  traffic.all_done = fields[0] + fields[4] + fields[11];
  return traffic;
}

// The node orders the writes itself, so a scheduler only costs time. The queue has 128 requests,
// and a silent node's socket holds a copy of each, so their size bounds that memory, to 16 MiB.
Result<Child> tune(const Device& device, Nanos timer) {
  return Child::run({"sh", "-c",
                     fmt::format("cd {}/queue && echo {} >io_timeout && echo none >scheduler && "
                                 "echo 128 >max_sectors_kb",
                                 folder_of(device).string(), timer / 1ms)});
}

}  // namespace tidemark::devices
