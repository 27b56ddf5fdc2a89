// env::File on a regular file or a block device.
#pragma once

#include "env/disk.h"

namespace tidemark::os {

Result<std::shared_ptr<env::File>> open_file(const std::string& path, env::OpenMode mode,
                                             bool keeps_floor = false);

}  // namespace tidemark::os
