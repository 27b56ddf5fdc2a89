// Members' disks: folders, which for nodes may each be a small file system that can fill up.
#pragma once

#include "lab/layout.h"

namespace tidemark::lab {

// Mounts a tmpfs on each node's folder.
Status mount_disks(const Layout& layout, const std::string& size);
// Those that it mounted, if any. Their content is lost.
Status unmount_disks(const Slot& slot);

// A file takes all that is free, or is removed. Passes over etcd members, and refuses a node that
// shares its file system with the host.
Status set_full(const Layout& layout, const Members& members, bool full);

bool empty_disk(const Path& disk);  // False if it had nothing.
Status copy_disk(const Path& from, const Path& to);

}  // namespace tidemark::lab
