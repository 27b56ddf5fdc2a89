// Members' disks: folders, which for nodes may each be a tmpfs, or a file system on a device.h.
#pragma once

#include "lab/layout.h"
#include "lab/options.h"

namespace tidemark::lab {

// Mounts one on each node's folder, if the options ask for that.
Status mount_disks(const Layout& layout, const Options& options);
// Those that it mounted, if any. Their content is lost.
Status unmount_disks(const Slot& slot);

// A file takes all that is free, or is removed. Passes over etcd members, and refuses a node that
// shares its file system with the host.
Status set_full(const Layout& layout, const Members& members, bool full);

Status check_has_device(const Layout& layout, const Member& member);
Status set_disk_delay(const Layout& layout, const Member& member, Nanos delay);
Status set_read_delay(const Layout& layout, const Member& member, Nanos delay);
// Between these two, every use of the disk fails.
Status cut_power(const Layout& layout, const Members& nodes);
Status restore_power(const Layout& layout, const Member& node);

bool empty_disk(const Path& disk);  // False if it had nothing.
Status copy_disk(const Path& from, const Path& to);

}  // namespace tidemark::lab
