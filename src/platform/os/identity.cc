#include "os/identity.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>

#include "env/attachment.h"
#include "os/descriptor.h"

namespace tidemark::os {
namespace {

namespace fs = std::filesystem;

// Empty if the device has no such attribute.
std::string attribute(const fs::path& path) {
  std::string value;
  std::getline(std::ifstream(path), value);
  value.erase(value.find_last_not_of(' ') + 1);
  return value;
}

std::string identity_of_loop(const fs::path& folder, const std::string& backing_path) {
  const Descriptor backing(open(backing_path.c_str(), O_PATH | O_CLOEXEC));
  // This user may be kept out of the file's folder.
  const std::string file = identity_of_file(backing.get(), backing_path).value_or(backing_path);
  return fmt::format("a loop from byte {} of {}", attribute(folder / "loop/offset"), file);
}

}  // namespace

// The file system's own number may change at a reboot, so the time of birth stands in for it.
Result<std::string> identity_of_file(int descriptor, const std::string& path) {
  struct statx facts{};
  if (statx(descriptor, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &facts) != 0) {
    return cannot("identify", path);
  }
  if ((facts.stx_mask & STATX_BTIME) == 0) return fmt::format("inode {}", facts.stx_ino);
  return fmt::format("inode {} made at {}.{:09}", facts.stx_ino, facts.stx_btime.tv_sec,
                     facts.stx_btime.tv_nsec);
}

Result<std::string> identity_of_device(const fs::path& folder) {
  if (access(folder.c_str(), X_OK) != 0) return cannot("identify a device by", folder.string());
  if (const std::string number = attribute(folder / "partition"); !number.empty()) {
    auto disk = identity_of_device(folder / "..");
    if (!disk || disk->empty()) return disk;
    return fmt::format("partition {} of {}", number, *disk);
  }
  if (const std::string backing = attribute(folder / "loop/backing_file"); !backing.empty()) {
    return identity_of_loop(folder, backing);
  }
  for (const char* name :
       {"dm/uuid", "dm/name", "md/uuid", "wwid", "device/wwid", "serial", "device/serial"}) {
    const std::string value = attribute(folder / name);
    if (!value.empty()) return fmt::format("{} {}", name, value);
  }
  return "";
}

std::string attachment_of_device(const fs::path& folder) {
  const std::string boot = attribute("/proc/sys/kernel/random/boot_id");
  const bool is_partition = !attribute(folder / "partition").empty();
  const fs::path disk = is_partition ? folder / ".." : folder;
  const std::string sequence = attribute(disk / "diskseq");
  // An NBD device may keep its number from one export to the next.
  if (boot.empty() || sequence.empty() || !attribute(disk / "pid").empty()) return "";
  return fmt::format("{}{} in boot {}, from sector {}", env::kAttachmentPrefix, sequence, boot,
                     is_partition ? attribute(folder / "start") : "0");
}

}  // namespace tidemark::os
