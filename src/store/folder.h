// Opens or makes the files of a store, and recovers them. Blocks.
#pragma once

#include "store/recovery.h"
#include "store/staging.h"
#include "store/superblock.h"

namespace tidemark::store {

// All of it is durable, and the superblock names a new incarnation.
struct OpenedFolder {
  SuperblockFile superblock_file;
  pb::Superblock superblock;
  Ring ring;
  RecoveredJournal journal;
  std::shared_ptr<Volumes> volumes;
  std::shared_ptr<Staging> staging;  // Null if there is none.
};

Result<OpenedFolder> open_folder(env::Env env, const Options& options);

}  // namespace tidemark::store
