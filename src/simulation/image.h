// The content of one part: its volumes, in the config's order, end to end.
#pragma once

#include <optional>

#include "base/ids.h"
#include "env/disk.h"
#include "sim/random.h"
#include "simulation/part.h"

namespace tidemark::simulation {

using Image = Bytes;
// A sum over blocks, so that a write changes it by what its own blocks add and took. Zeroes add
// nothing, so a volume that grows keeps it.
using Fingerprint = std::uint64_t;

Fingerprint fingerprint_of(const Image& image);
// The share of the blocks that `range` touches.
Fingerprint fingerprint_of(const Image& image, env::Range range);

Image zeroed_image(const Part& part);
// Where a volume lies in the image. None if the part has no such volume.
std::optional<env::Range> place_of(const Part& part, VolumeId volume);

// Bytes that no other call gives. Half of the calls give bytes that compress.
Bytes fresh_bytes(sim::Random& random, std::uint64_t length);

}  // namespace tidemark::simulation
