// A backlog's next anchor may be lost as its shard changes hands, which would join two long cycles.
// So whoever goes on from the seal has the leader make the next cut an anchor.
#pragma once

#include "base/rules.h"
#include "ship/cut_list.h"

namespace tidemark::ship {

// The number that later cuts must exceed, where `cuts` are the anchors in the tails of `seal`.
inline std::uint64_t number_to_go_on_from(const CutList& cuts, Lsn seal) {
  // A shard that keeps up may have one that it has not seen committed.
  const bool has_backlog = cuts.count_from(Lsn{}) > cuts.count_from(seal) + 1;
  const bool skips = has_backlog && rule_holds("begin-with-an-anchor");
  return skips ? cuts.last_number() + 2 * kAnchorStride - 1 : 0;
}

}  // namespace tidemark::ship
