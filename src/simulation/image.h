// The content of one shard: its volumes, in the config's order, end to end.
#pragma once

#include <optional>

#include "base/ids.h"
#include "config/config.h"
#include "env/disk.h"
#include "sim/random.h"

namespace tidemark::simulation {

using Image = Bytes;
// A sum over blocks, so that a write changes it by what its own blocks add and took.
using Fingerprint = std::uint64_t;

Fingerprint fingerprint_of(const Image& image);
// The share of the blocks that `range` touches.
Fingerprint fingerprint_of(const Image& image, env::Range range);

Image zeroed_image(const config::Shard& shard);
// Where a volume lies in the image. None if the shard has no such volume.
std::optional<env::Range> place_of(const config::Shard& shard, VolumeId volume);

// Bytes that no other call gives. Half of the calls give bytes that compress.
Bytes fresh_bytes(sim::Random& random, std::uint64_t length);

}  // namespace tidemark::simulation
