// Cuts go on while lost shards are stood in for, so the one that a restore planned for may be gone
// before any pin arrives. This says when a later one will do. No I/O.
#pragma once

#include <span>

#include "restore/plan.h"

namespace tidemark::restore {

// Of a shard that must be at the same cut as the others.
struct Pinned {
  const ShardPlan& plan;
  std::vector<history::proto::Reply> views;  // The last reply on each of its lines.
};

// Nothing that was judged of the shard's loss depends on the cut.
inline bool may_take_a_later_cut(const ShardPlan& plan) { return plan.is_final || !plan.is_lost; }

// The cut that all the views show, if it is no older than `planned` and the plans hold for it.
std::optional<wire::CutName> later_cut(const wire::CutName& planned, std::span<const Pinned> all);

}  // namespace tidemark::restore
