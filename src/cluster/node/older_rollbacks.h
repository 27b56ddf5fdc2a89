// What 0.2.0 left of rollbacks and carry-backs that had not ended, as this release notes it in the
// layout. The caller stores that.
#pragma once

#include "node/role.h"

namespace tidemark::node {

// 0.2.0 noted a rollback beside the layout, in which it looked just like a carry-back.
void move_rollbacks_into_layout(proto::ShardState& state);
// Its promotions and restores dropped that note, and 0.2.1 could not always make up for it. So
// whatever either of them withheld may be half done. Call it once, as their state is opened.
void doubt_withheld_volumes(proto::ShardState& state);
void end_doubt(ship::proto::Volume& volume);  // A carry-back has replaced all of its content.
// Its promotion kept no note at all, so only the undo snapshot tells. With `is_older_promotion`,
// the volumes' lives need not show that it was one of those.
void note_promoted_rollbacks(const Copy& copy, bool is_older_promotion,
                             ship::proto::Layout& layout);

}  // namespace tidemark::node
