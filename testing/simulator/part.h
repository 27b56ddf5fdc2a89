// What one client uses and the oracle judges as a whole: volumes of one shard that are only ever
// added, removed, withheld or restored together.
//
// A shard's first volume makes a part with the shard's name, which SHARD.data joins if it is of the
// same database. Each other volume is a part by itself, under its own name.
#pragma once

#include <algorithm>

#include "config/config.h"

namespace tidemark::simulator {

struct Part {
  std::string name;
  std::string shard;
  std::vector<config::Volume> volumes;  // Only the last may grow.

  const std::string& database() const { return volumes.front().database; }
  bool is_among(const auto& volume_names) const {
    return std::ranges::any_of(volumes, [&](const config::Volume& volume) {
      return std::ranges::count(volume_names, volume.name) > 0;
    });
  }
};
using Parts = std::map<std::string, Part>;

Parts parts_of(const config::Config& config);

}  // namespace tidemark::simulator
