// The site's lag, from the figures of its shards. No I/O.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "base/units.h"

namespace tidemark::status {

// Bounds the age of a cut that is committed for all shards, if the clocks of two hosts are sound.
struct LagFigure {
  std::string_view dated_by;  // At a standby, the shard's home in the source site.
  std::string_view told_by;
  std::uint64_t cut = 0;
  Nanos lag{};
  // The boot id of the machine whose clock dated the cut: the home's, or else that of an
  // owner or a stand-in with other shards. Nodes in containers may all have the same.
  std::uint64_t dated_on = 0;
  bool spans_a_jump = false;  // Its teller may have been frozen meanwhile.
};

// The least figure that stands whichever one node or machine is wrong. A figure that has fallen
// behind the commits contradicts nobody, so with no other about as new, the least stands by itself.
// One that spans a jump can only raise the result: any number of those may be wrong.
std::optional<Nanos> site_lag(std::span<const LagFigure> figures);

}  // namespace tidemark::status
