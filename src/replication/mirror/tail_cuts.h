// The anchors of a backlog, on their way from a shard's owner or its stand-in to the neighbours,
// and from there to whoever ships a fenced tail. Does no I/O.
// See journal/decisions/cuts-in-tails.md.
//
// Invariant: a cut that comes out is one that the owner's gate completed or a seal watch passed, at
// that position of the history which ends at the seal. Any may be lost on the way, which only joins
// two cycles.
#pragma once

#include "mirror/shard_key.h"
#include "ship/cut_list.h"
#include "store/store.h"

namespace tidemark::mirror {

using TailCuts = google::protobuf::RepeatedPtrField<proto::TailCut>;

// At the owner. Adds the anchors numbered `next` or more to a ping, and gives the next such number.
std::uint64_t tell_cuts(const ship::CutList& cuts, const store::Store& store, std::uint64_t next,
                        proto::ToKeeper& ping);
// The same at a stand-in, whose cuts all lie at the seal.
std::uint64_t tell_cuts_at(const ShardKey& seal, const ship::CutList& cuts, std::uint64_t next,
                           proto::ToKeeper& request);
// At a neighbour. It keeps a bounded number, and thins them as a CutList does.
void keep_cuts(const proto::ToKeeper& ping, TailCuts& kept);
// Adds those of a fenced tail that are sound, lie in the history that `seal` ends, and are new to
// `cuts`. They have no date: the clock of whoever completed them is gone.
void take_cuts(const TailCuts& kept, const ShardKey& seal, ship::CutList& cuts);

}  // namespace tidemark::mirror
