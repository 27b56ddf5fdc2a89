// Opens or makes the files of a store, and recovers them. Blocks.
#pragma once

#include <algorithm>

#include "store/recovery.h"
#include "store/staging.h"
#include "store/superblock.h"

namespace tidemark::store {

// All of it is durable, and the superblock names a new incarnation.
struct OpenedFolder {
  SuperblockFile superblock_file;
  pb::Superblock superblock;
  Ring ring;
  SyncMark sync_mark;
  RecoveredJournal journal;
  std::shared_ptr<Volumes> volumes;
  Stagings staging;
};

bool has_record_of(const auto& records, VolumeId volume) {
  return std::ranges::any_of(records, [&](const Record& record) {
    return record.kind != RecordKind::kNote && record.extent.volume == volume;
  });
}

// A volume that has left the options stays while anything is waiting to be written to it.
Options with_unfinished_volumes(const pb::Superblock& superblock, Options options,
                                const std::function<bool(VolumeId)>& is_unfinished);

Result<OpenedFolder> open_folder(env::Env env, const Options& options);

}  // namespace tidemark::store
