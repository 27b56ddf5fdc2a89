// A folder that `tidemark-backup` wrote, read through qemu's tools. All of this blocks.
#pragma once

#include <set>

#include "config/config.h"
#include "restore/backup_upload.h"

namespace tidemark::cli {

struct BackupChoice {
  std::string folder;
  std::set<std::string> databases;
  std::set<std::string> without_volumes;  // Removed since, and not needed by their databases.
};

// Fails unless each of those databases has the same volumes in the backup as in `config`, and every
// file that they rest on is there and sound.
Result<restore::Backup> check_backup(const config::Config& config, const BackupChoice& choice);

}  // namespace tidemark::cli
