// The last runs of a store's history, in a form that another node can check a position against.
//
// Each entry is where an incarnation's records end, newest first, and has no hash. The last one has
// no incarnation: nothing is said of the history up to there.
#pragma once

#include <span>

#include "store/record.h"
#include "store/superblock.pb.h"

namespace tidemark::store {

Lsn unchecked_until(const pb::Superblock& superblock);
std::vector<Position> run_ends_of(const pb::Superblock& superblock, Lsn head);
// Whether that history cannot have `position`. False if `ends` is empty.
bool rules_out(std::span<const Position> ends, const Position& position);
// Whether they say anything of the history that leads to `end`. Their newest run may have gone on.
bool lead_up_to(std::vector<Position> ends, const Position& end);
// The runs of a history in which the run of `next` began just at `last`. It keeps what `ends` say
// of the time before, and they stay as they are if they lead up to `next`.
std::vector<Position> with_next_run(std::vector<Position> ends, const Position& last,
                                    const Position& next);

}  // namespace tidemark::store
