// What a promotion leaves, and the way back: no step may destroy the only copy of anything.
#pragma once

#include "simulator/mayhem.h"

namespace tidemark::simulator {

// A strike: promotes the standby, perhaps begins the rejoin, loses the promoted site, and promotes
// the old image.
void promote_and_turn_back(Mayhem& m);
// A strike: promotes the standby, and takes one of its disks before the other site has rejoined.
void promote_and_lose_disk(Mayhem& m);
// A strike: a standby node is away for a while, and then it alone is left of both sites.
void promote_older_image(Mayhem& m);

// `image` with what `node` has set aside of the part in that epoch laid over it.
Image with_set_aside(Cluster& cluster, const std::string& node, std::uint64_t served_epoch,
                     const Part& part, Image image);
Image with_changes(const fake::Disk& disk, const std::string& folder, const Part& part,
                   Image image);
// Once the last rejoin has ended: the oracle checks what each deposed owner has set aside.
Status check_set_aside(Cluster& cluster);

}  // namespace tidemark::simulator
