// Picks a short list from thousands of held cuts, so that the lists of all shards still share a cut
// that is close to the newest of the slowest. No I/O.
#pragma once

#include <deque>

#include "ship/ship.pb.h"

namespace tidemark::standby {

// Appends, in order, some of those numbered from `first` to before `end`: the newest 32, and then
// ever rounder numbers. A gap is at most a sixteenth of its distance from the newest.
void add_later_cuts(const std::deque<ship::proto::HeldCut>& held, std::uint64_t first,
                    std::uint64_t end, google::protobuf::RepeatedPtrField<wire::CutName>& list);

}  // namespace tidemark::standby
