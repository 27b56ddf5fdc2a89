// Keeps two nodes from sharing a data folder. The lock ends with its holder, or with the process.
#pragma once

#include <string>

#include "base/result.h"
#include "os/descriptor.h"

namespace tidemark::os {

struct FolderLock {
  Descriptor folder;
};

// Makes the folder if need be. Fails at once, with code EWOULDBLOCK, if another holds it.
Result<FolderLock> lock_folder(const std::string& path);

// Leaves the folder to its owner alone, and with it whatever is inside.
Status close_to_others(const FolderLock& lock, const std::string& path);

}  // namespace tidemark::os
