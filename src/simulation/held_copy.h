// Reads a target's copy of a shard straight off its simulated disk, as docs/formats/store.md
// describes it, with none of the store's recovery, overlay or applier.
//
// It takes only what is synced of the superblock and the journal, so a cut that is found here
// survives a power cut. It takes the volumes as they are, so it sees anything applied too early.
#pragma once

#include <optional>

#include "sim/disk.h"
#include "simulation/image.h"
#include "wire/common.pb.h"

namespace tidemark::simulation {

// The image that promoting this copy at `cut` would give. None if it does not hold that cut.
// Empty if it does, but does not claim to have the part whole at that cut.
std::optional<Image> read_held_cut(const sim::Disk& disk, const std::string& folder,
                                   const Part& part, const wire::CutName& cut);

}  // namespace tidemark::simulation
