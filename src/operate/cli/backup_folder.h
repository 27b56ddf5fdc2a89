// A folder that `tidemark-backup` wrote, read through qemu's tools. All of this blocks.
#pragma once

#include <map>
#include <set>

#include "config/config.h"
#include "restore/backup_upload.h"

namespace tidemark::cli {

struct BackupChoice {
  std::string folder;
  std::set<std::string> databases;        // If empty, all of the backup's and of the group's.
  std::set<std::string> without_volumes;  // Removed since, and not needed by their databases.
};

struct CheckedBackup {
  restore::Backup backup;
  std::set<std::string> databases;
  std::set<std::string> unsummed_folders;  // Of earlier releases: only lengths were checked there.
};

// By volume.
std::map<std::string, std::string> databases_of(const config::Config& config);

// Fails unless each of those databases has the same volumes in the backup as in `config`, and every
// file that they rest on is there and sound.
Result<CheckedBackup> check_backup(const config::Config& config, BackupChoice choice);

}  // namespace tidemark::cli
