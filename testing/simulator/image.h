// The content of one part: its volumes, in the config's order, end to end.
#pragma once

#include <optional>
#include <set>

#include "base/ids.h"
#include "env/disk.h"
#include "fake/random.h"
#include "simulator/part.h"

namespace tidemark::simulator {

using Image = Bytes;
// A sum over blocks, so that a write changes it by what its own blocks add and took. Zeroes add
// nothing, so a volume that grows keeps it.
using Fingerprint = std::uint64_t;

Fingerprint fingerprint_of(const Image& image);
// The share of the blocks that `range` touches.
Fingerprint fingerprint_of(const Image& image, env::Range range);

// The offsets of 4 KiB blocks whose content is not known.
using Holes = std::set<std::uint64_t>;
bool touches(const Holes& holes, env::Range range);

Image zeroed_image(const Part& part);
// Where a volume lies in the image. None if the part has no such volume.
std::optional<env::Range> place_of(const Part& part, VolumeId volume);
// The volume that an offset of the image lies in, and the offset in that.
std::pair<const config::Volume*, std::uint64_t> volume_at(const Part& part, std::uint64_t offset);

// Bytes that no other call gives. Half of the calls give bytes that compress.
Bytes fresh_bytes(fake::Random& random, std::uint64_t length);

}  // namespace tidemark::simulator
