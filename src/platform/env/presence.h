// Whether a folder is there. A disk's error is neither a yes nor a no.
#pragma once

#include <cerrno>

#include "env/disk.h"

namespace tidemark::env {

// Blocks.
inline Result<bool> has_folder(Disk& disk, const std::string& path) {
  const auto names = disk.list(path);
  if (!names && names.error().code != ENOENT) TRY(names);
  return names.has_value();
}

}  // namespace tidemark::env
