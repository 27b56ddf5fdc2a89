// A failed sync may drop the unsynced writes, so a read could then give older bytes, before the
// loop has heard of the failure. These files repeat the failure to every later read and sync.
#pragma once

#include "env/disk.h"

namespace tidemark::store {

std::shared_ptr<env::File> latched(std::shared_ptr<env::File> file);
Result<std::shared_ptr<env::File>> open_latched(env::Disk& disk, const std::string& path,
                                                env::OpenMode mode);

}  // namespace tidemark::store
