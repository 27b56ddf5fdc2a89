#include "lab/disks.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include "config/quantity.h"
#include "lab/device.h"
#include "lab/servant.h"

namespace tidemark::lab {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDefaultDeviceSize = "64GiB";

// A link to each mount point, for `down`.
Path mount_links(const Slot& slot) { return slot.run_folder() / "disks"; }

// Also one whose device has died, and can answer nothing.
bool is_mounted(const Path& path) {
  struct statx status{};
  return ::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0
             ? errno != ENOENT
             : (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

Status unmount(const Path& path) {
  if (is_mounted(path) && ::umount2(path.c_str(), MNT_DETACH) != 0) {
    return os::cannot("unmount", path.string());
  }
  return {};
}

struct DeviceFiles {
  DeviceFiles(const Layout& layout, const Member& node)
      : image(layout.data_folder() / (node.name + ".image")),
        device(layout.slot.run_folder() / (node.name + ".device")),
        dial(layout.slot.run_folder() / (node.name + ".delay")),
        mount_options(layout.slot.run_folder() / (node.name + ".mount-options")),
        server{layout, node.name + "-disk"} {}
  Path image;
  Path device;
  Path dial;
  Path mount_options;
  Servant server;
};

Status make_device(const Layout& layout, const Member& node, const std::string& file_system,
                   std::uint64_t bytes) {
  const DeviceFiles files(layout, node);
  TRY(write_file(files.image, ""));
  resize_file(files.image, bytes);
  Command mkfs{{"mkfs." + file_system, "-q", files.image}};
  if (file_system == "ext4") {
    // No reserve, since the lab's nodes are root; and nothing left to do after mounting.
    mkfs.argv.insert(mkfs.argv.end(),
                     {"-b4096", "-m0", "-Elazy_itable_init=0,lazy_journal_init=0"});
  }
  TRY(run(mkfs));
  // A mount from before a power cut lives on in any mount namespace that was made meanwhile, and
  // XFS would refuse to be mounted again under the same id.
  TRY(write_file(files.mount_options, file_system == "xfs" ? "nouuid" : "defaults"));
  TRY(write_file(files.device, ""));
  create_symlink(files.device, mount_links(layout.slot) / files.device.filename());
  return restore_power(layout, node);
}

Status fill(const Path& ballast) {
  const os::Descriptor file(::open(ballast.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) return os::cannot("create", ballast.string());
  // Not by what is called free: the node allocates meanwhile, and XFS keeps some of it back.
  for (off_t step = 4 * kMiB; step >= static_cast<off_t>(4 * kKiB);) {
    const auto end = static_cast<off_t>(fs::file_size(ballast));
    const int error = ::posix_fallocate(file.get(), end, step);
    if (error == ENOSPC) {
      step /= 2;
    } else if (error != 0 && error != EINTR) {
      return os::cannot("grow", ballast.string(), error);
    }
  }
  return {};
}

}  // namespace

Status mount_disks(const Layout& layout, const Options& options) {
  if (!options.disk_size && !options.file_system) return {};
  const auto bytes = config::parse_size(options.disk_size.value_or(kDefaultDeviceSize));
  TRY(bytes);
  if (*bytes == 0) return fail("--disk-size must be above zero");
  create_directories(mount_links(layout.slot));
  const auto settings = fmt::format("size={},mode=755", *bytes);
  for (const Member& member : layout.active()) {
    if (!member.is_node()) continue;
    const Path disk = layout.data_of(member);
    create_directories(disk);
    create_symlink(disk, mount_links(layout.slot) / member.name);
    if (options.file_system) {
      TRY(make_device(layout, member, *options.file_system, *bytes));
    } else if (::mount("tidemark-lab", disk.c_str(), "tmpfs", 0, settings.c_str()) != 0) {
      return os::cannot("mount a tmpfs on", disk.string());
    }
  }
  return {};
}

Status unmount_disks(const Slot& slot) {
  std::error_code none;
  for (const auto& link : fs::directory_iterator(mount_links(slot), none)) {
    TRY(unmount(fs::read_symlink(link)));
  }
  return {};
}

Status check_has_device(const Layout& layout, const Member& member) {
  if (exists(DeviceFiles(layout, member).image)) return {};
  return fail("{} has no device of its own; `up --disks ext4` gives each node one", member.name);
}

Status set_disk_delay(const Layout& layout, const Member& member, Nanos delay) {
  if (delay > 0ns) TRY(check_has_device(layout, member));
  const auto dial = open_dial(DeviceFiles(layout, member).dial);
  TRY(dial);
  (*dial)->store(delay);
  return {};
}

Status set_read_delay(const Layout& layout, const Member& member, Nanos delay) {
  TRY(check_has_device(layout, member));
  const auto dial = open_dial(read_dial_beside(DeviceFiles(layout, member).dial));
  TRY(dial);
  (*dial)->store(delay);
  return {};
}

Status cut_power(const Layout& layout, const Members& nodes) {
  std::vector<Process> servers;
  for (const Member& node : nodes) {
    if (auto server = DeviceFiles(layout, node).server.process()) {
      servers.push_back(std::move(*server));
    }
  }
  return end_processes(servers, SIGTERM);
}

Status restore_power(const Layout& layout, const Member& node) {
  const DeviceFiles files(layout, node);
  TRY(unmount(layout.data_of(node)));
  TRY(unmount(files.device));
  TRY(set_disk_delay(layout, node, 0ns));
  TRY(files.server.start({kDevice, files.image, files.device, files.dial}));
  auto loop = run({{"losetup", "--find", "--show", "--direct-io=on", files.device}});
  TRY(loop);
  loop->pop_back();
  const auto mounted =
      run({{"mount", "-o", read_file(files.mount_options), *loop, layout.data_of(node)}});
  TRY(run({{"losetup", "--detach", *loop}}));  // It takes effect with the unmount.
  TRY(mounted);
  return {};
}

Status set_full(const Layout& layout, const Members& members, bool full) {
  for (const Member& member : members) {
    if (!member.is_node()) continue;
    const Path disk = layout.data_of(member);
    if (!is_mounted(disk))
      return fail("{} has no disk of its own: use `up --disk-size`", member.name);
    if (full) {
      TRY(fill(disk / "ballast"));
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
