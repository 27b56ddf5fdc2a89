// When a volume's name was last given to a new volume: a stamp from the group's config.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tidemark {

// Zero stands for a volume from before the group's first config, which stamps every volume with 1.
constexpr std::uint64_t known_birth(std::uint64_t born) { return std::max<std::uint64_t>(born, 1); }

}  // namespace tidemark
