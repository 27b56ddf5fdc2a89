// A name that comes back is a new volume, and must not show what the old one held. Blocks.
#pragma once

#include <functional>

#include "store/store.h"
#include "store/superblock.pb.h"

namespace tidemark::store {

// Notes in `superblock` which volumes have left `options`. Of one that has come back, it moves the
// old file to FOLDER/removed and forgets it, unless the options name a path. The new file is as
// large as the old while records of that wait to be applied. Safe to repeat after a crash.
Result<Options> note_births(env::Env env, Options options, pb::Superblock& superblock,
                            const std::function<bool(VolumeId)>& is_unfinished);

}  // namespace tidemark::store
