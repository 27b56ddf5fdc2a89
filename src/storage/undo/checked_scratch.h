// A scratch file is never synced, so nothing tells of a write that did not reach the disk. This one
// keeps a checksum of each page in memory, and a read that differs fails with EIO. One thread only.
#pragma once

#include "env/disk.h"

namespace tidemark::undo {

// `file` is empty. Only write() may change it from here on.
std::shared_ptr<env::File> checked_scratch(std::shared_ptr<env::File> file);

}  // namespace tidemark::undo
