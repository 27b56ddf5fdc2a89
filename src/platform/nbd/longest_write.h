// Many clients never ask for the maximum block size, so an export takes more than it advertises.
#pragma once

#include <algorithm>

#include "nbd/backend.h"

namespace tidemark::nbd {

// An export with a journal advertises a quarter of it.
constexpr std::uint64_t longest_write(std::uint64_t advertised) {
  return std::min<std::uint64_t>(3 * advertised, kMaxPayloadBytes);
}

}  // namespace tidemark::nbd
