#include "lab/disks.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include "config/quantity.h"
#include "lab/process.h"

namespace tidemark::lab {
namespace {

namespace fs = std::filesystem;

Path mount_links(const Slot& slot) { return slot.run_folder() / "disks"; }

bool is_mounted(const Path& disk) {
  struct stat own{};
  struct stat above{};
  return ::lstat(disk.c_str(), &own) == 0 && ::stat(disk.parent_path().c_str(), &above) == 0 &&
         own.st_dev != above.st_dev;
}

Status fill(const Path& disk, const Path& ballast) {
  const os::Descriptor file(::open(ballast.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) return os::cannot("create", ballast.string());
  // The node allocates meanwhile, so what was free a moment ago may not be.
  for (off_t free = 0; (free = static_cast<off_t>(fs::space(disk).available)) > 0;) {
    const auto end = static_cast<off_t>(fs::file_size(ballast));
    const int error = ::posix_fallocate(file.get(), end, std::min<off_t>(free, 4 * kMiB));
    if (error != 0 && error != ENOSPC && error != EINTR) {
      return os::cannot("grow", ballast.string(), error);
    }
  }
  return {};
}

}  // namespace

Status mount_disks(const Layout& layout, const std::string& size) {
  const auto bytes = config::parse_size(size);
  TRY(bytes);
  if (*bytes == 0) return fail("--disk-size must be above zero");
  create_directories(mount_links(layout.slot));
  const auto settings = fmt::format("size={},mode=755", *bytes);
  for (const Member& member : layout.active()) {
    if (!member.is_node()) continue;
    const Path disk = layout.data_of(member);
    create_directories(disk);
    create_symlink(disk, mount_links(layout.slot) / member.name);
    if (::mount("tidemark-lab", disk.c_str(), "tmpfs", 0, settings.c_str()) != 0) {
      return os::cannot("mount a tmpfs on", disk.string());
    }
  }
  return {};
}

Status unmount_disks(const Slot& slot) {
  std::error_code none;
  for (const auto& link : fs::directory_iterator(mount_links(slot), none)) {
    const Path disk = fs::read_symlink(link);
    if (is_mounted(disk) && ::umount2(disk.c_str(), MNT_DETACH) != 0) {
      return os::cannot("unmount", disk.string());
    }
  }
  return {};
}

Status set_full(const Layout& layout, const Members& members, bool full) {
  for (const Member& member : members) {
    if (!member.is_node()) continue;
    const Path disk = layout.data_of(member);
    if (!is_mounted(disk))
      return fail("{} has no disk of its own: use `up --disk-size`", member.name);
    if (full) {
      TRY(fill(disk, disk / "ballast"));
    } else {
      fs::remove(disk / "ballast");
    }
  }
  return {};
}

bool empty_disk(const Path& disk) {
  if (!is_mounted(disk)) return remove_all(disk) > 0;
  const bool had_data = !fs::is_empty(disk);
  for (const auto& entry : fs::directory_iterator(disk)) fs::remove_all(entry);
  return had_data;
}

Status copy_disk(const Path& from, const Path& to) {
  empty_disk(to);
  TRY(run({{"cp", "--archive", "--no-target-directory", from, to}}));
  return {};
}

}  // namespace tidemark::lab
