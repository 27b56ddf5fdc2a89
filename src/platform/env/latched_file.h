// A failed sync may drop the unsynced writes, so a read could then give older bytes, before the
// loop has heard of the failure. These files repeat the failure to every later read and sync.
#pragma once

#include "env/disk.h"

namespace tidemark::env {

std::shared_ptr<File> latched(std::shared_ptr<File> file);
Result<std::shared_ptr<File>> open_latched(Disk& disk, const std::string& path, OpenMode mode);

}  // namespace tidemark::env
