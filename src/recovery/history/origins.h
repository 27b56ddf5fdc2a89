// What a store's files say of changes that no observer of its applier has seen.
#pragma once

#include <map>

#include "base/ids.h"

namespace tidemark::history {

struct Origins {
  std::uint64_t grafted_at = 0;  // Lsns from before another graft mean nothing.
  // Each changes when the volume's file is taken as it is found.
  std::map<VolumeId, std::uint64_t> serials;

  std::uint64_t serial_of(VolumeId id) const { return serials.contains(id) ? serials.at(id) : 0; }
};

}  // namespace tidemark::history
