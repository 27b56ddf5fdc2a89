// A name that comes back is a new volume, and must not show what the old one held. Blocks.
#pragma once

#include <deque>
#include <functional>

#include "store/staging.h"
#include "store/store.h"
#include "store/superblock.pb.h"

namespace tidemark::store {

// Notes in `superblock` which volumes have left `options`. Of one that has come back, it moves the
// old file to FOLDER/removed and forgets it, unless the options name a path. The new file is as
// large as the old while records of that wait to be applied. Safe to repeat after a crash.
//
// An adopted file is taken as it is found, even if the old volume had it. It must take none of
// those records. So they are void up to `head`, which a store gives as it opens. With none, this
// fails with EAGAIN until they are applied. Either way `reborn_as` tells the layout of the change.
Result<Options> note_births(env::Env env, Options options, pb::Superblock& superblock,
                            const std::function<bool(VolumeId)>& is_unfinished,
                            std::optional<Lsn> head = std::nullopt);

// As a store opens: takes the length from each void record, and what they staged from the image.
Status empty_void_records(const pb::Superblock& superblock, std::deque<Record>& records,
                          const Stagings& staging);

}  // namespace tidemark::store
