// How long a write of many changes takes is known only once it is under way. So each volume takes
// them in rounds, from its beginning on, and begins no round after a deadline. Blocks.
#pragma once

#include <map>
#include <vector>

#include "store/image.h"
#include "store/volume.h"

namespace tidemark::store {

// The volumes that have not taken all, each with the offset from which it has taken nothing.
using Stops = std::map<VolumeId, std::uint64_t>;

// Gives how many of `writes` it has carried out: the first round at least.
Result<std::size_t> carry_out_in_rounds(Volume& volume, std::span<const BlockWrite> writes,
                                        Route route, const env::Clock& clock, Nanos deadline);

struct Parted {
  std::vector<Change> written;
  std::vector<Change> left;
};
Parted part_at(const Stops& stops, std::span<const Change> changes);

}  // namespace tidemark::store
