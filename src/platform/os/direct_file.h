// env::File for env::OpenMode::kDirect.
#pragma once

#include "env/disk.h"

namespace tidemark::os {

// Gives an ordinary file where the file system has no direct access, or no device.
Result<std::shared_ptr<env::File>> open_direct_file(const std::string& path);

}  // namespace tidemark::os
